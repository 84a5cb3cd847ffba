# sessionfix-1: An added filter misses its retained value (open)

**Found by** an independent tester of the fixes for MQTT sessions, a model.

**How it showed.** 3 of 3 sessions that returned after a turnover got neither the hold nor an error.

**Cause.** By the code, `RetainedReplays` waits for the reader to pass the value, and the spill files lack the new filter's matches.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
