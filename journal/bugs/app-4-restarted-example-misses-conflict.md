# app-4: A restarted track authority missed a conflict

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** An instance that read a merge after the conflicting hold had been released printed nothing. A running one printed the conflict.

**Cause.** It judged an old release by the present state, which already lacked the renewal.

**Fix.** A hold that no message so far follows still counts, until one does or the subscription has reached that state.

**Cost.** One comparison for each released hold, and no commit while such a hold lasts.

**Test.** `TrackAuthorityTest.keepsARenewalThatAConcurrentReleaseSpares`.
