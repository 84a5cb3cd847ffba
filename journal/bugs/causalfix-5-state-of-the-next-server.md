# causalfix-5: A repeated state request was answered for the next server's view

**Found by** an independent tester of the fixes for causal order, a model.

**How it showed.** A site was 30 MB behind a link of 10 Mbit/s. The first server failed a state request after 3 s, and the client repeated it at
the second, which had left the view meanwhile. Its state lacked a hold that the other site had acknowledged before the first request.

**Cause.** The fix of [time-1](time-1-stale-state-after-leaving-view.md) keeps a failed target at one server only.

**Fix.** A server names its view when a state request arrives, and the client passes the first such view with each repetition. The next server also waits for the sites of those
members that its own view lacks, while it reaches them. Carrying the failed target instead would not cover a first server that crashes, or whose query round never ends.

At first only the manual was changed, to speak of the answering server's view. That was no fix, and is undone.

**Cost.** A request that starts before its site falls out of the view ends in a timeout instead of a stale state. The app's next call is for the smaller view. One more frame for each request.
A client of 0.2.0 starts afresh at each server, as it always did.

**Test.** `ComponentBarrierScenarioTest.barrierAtTheNextServerCoversTheViewOfTheFirstServer`, `SubscribingTest.aRepeatedStateRequestNamesTheFirstView`.
