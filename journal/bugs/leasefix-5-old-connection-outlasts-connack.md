# leasefix-5: An old connection stored a message after the new one's CONNACK

**Found by** an independent tester of the MQTT fixes, a model. It is a regression from the fix of app-1.

**How it showed.** A clean session moved to another site, and published a hold and its release. A late hold on the old connection was stored after them.

**Cause.** Only the outcome of the new CONNECT ended the old connection, and that arrives one trip after CONNACK.

**Fix.** From the announcement of a CONNECT, the old connection's messages wait for its outcome (`PublishGates`). A handover lets them pass, since the new connection waits for it.

**Cost.** A CONNECT that is refused delays the messages of the live connection for as long as it lasts, and one whose server fails for 10 s.

**Test.** `ClientSessionScenarioTest.oldConnectionPublishesNothingOnceALaterOneIsGranted` fails without the fix.
