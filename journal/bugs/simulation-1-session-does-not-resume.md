# simulation-1: A session did not resume after its server had crashed

**Found by** seed 24 of `RandomSessionTest`.

**How it showed.** In a whole view, every other server refused the session with `catching_up`, for good.

**Cause.** A restarted owner closes its attached sessions with a record of the version that it has. Two later writes from before the crash were delivered
while that record was in flight, so it lost to them. The session stayed attached, and claimants wait for the last write of an owner that is in the view.

**Fix.** The owner examines the session again whenever it delivers one of its own states, and not only an attached one.

**Cost.** None.

**Test.** `OrphanedSessionTest`. Seed 24 passed with only this change, and so do the seeds 1 to 400 now.
