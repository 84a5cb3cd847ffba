# mqtt-10: with one server down, QoS 2 sessions hang on a nearly empty log

**Found by** an independent tester of MQTT, a model.

**How it showed.** Twenty sessions stopped after 9,120 messages with 7% of the log pinned, and got no error.

**Cause.** Nothing is stable while a server is down, and a user's unstable session records had a quota of a sixteenth of the budget.

**Fix.** The quota protects the log from users who may only read, so a user who may publish is exempt. A write that has been blocked for 5 s ends its connection with the reason, and the last write still passes, so the session can move.

**Cost.** QoS 2 sessions can now fill the log as messages do: 12,000 messages to 20 sessions pinned 33 MiB. Users who may only read keep the quota, and get 0x97 at it.

**Test.** `ClientSessionScenarioTest.writesOfAPublisherAreLimitedOnlyByTheLog` and `writeOfAReaderFailsWhenItsQuotaStaysUsedUp`. The reproduction on real processes passes.
