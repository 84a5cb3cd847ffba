# mqttfix-3: A restarted site published the will of a client that had moved

**Found by** an independent tester of the MQTT fixes, a model.

**How it showed.** A site started before its wide-area link. The retained will replaced the value of a client that was connected at another site.

**Cause.** The will waited only for the present component, although the claim that ends it can be at any server.

**Fix.** A will from an earlier start waits for a view of the whole roster.

**Cost.** It waits while any server is absent.

**Test.** `WillTest.restartedSitePublishesNoWillOfAClientThatIsAtAnUnreachableSite`.
