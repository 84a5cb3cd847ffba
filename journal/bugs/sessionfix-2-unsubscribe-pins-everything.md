# sessionfix-2: An UNSUBSCRIBE ended an absent session

**Found by** an independent tester of the fixes for MQTT sessions, a model.

**How it showed.** With one unacknowledged message, the session ended after a turnover.

**Cause.** The session did not know which filter that message had matched, so its pin added `#`, and other traffic exceeded the quota. A pin also
never dropped a filter, so a busy one that the session had removed did the same.

**Fix.** The session stores the filters that it removed while messages were unacknowledged, and its cursor at that time. The pin keeps their matches
only up to that cursor, and drops every filter that the session no longer needs. A session that 0.2.0 stored in this state still pins `#`.

**Cost.** The removed filters are part of each write until those messages are acknowledged.

**Test.** `AbsentSessionTest.removedFilterKeepsOnlyItsUnacknowledgedMessages`.
