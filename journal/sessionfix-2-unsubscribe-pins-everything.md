# sessionfix-2: An UNSUBSCRIBE ends an absent session (open)

**Found by** an independent tester of the fixes for MQTT sessions, a model.

**How it showed.** With one unacknowledged message, the session ended after a turnover.

**Cause.** By the code, `SessionPins.createPin` adds `#`, so other traffic exceeds the quota.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
