# causalfix-5: A repeated state request is answered for the next server's view (no change)

**Found by** an independent tester of the fixes for causal order, a model.

**How it showed.** A site was 30 MB behind a link of 10 Mbit/s. The first server failed a state request after 3 s, and the client repeated it at
the second, which had left the view meanwhile. Its state lacked a hold that the other site had acknowledged before the first request.

**Cause.** The fix of [time-1](time-1-stale-state-after-leaving-view.md) keeps a failed target at one server only.

**Verdict.** Since 0.2.0, a state covers the view of the server that gives it, and the client starts again after a failover. The second server's
state did cover its view. The manual now says which server is meant. Carrying the target to the next server was not tried. It would turn this
answer into a timeout, and the app's next call would get the same state, since the site is then as good as isolated and must keep working.

**Test.** None.
