# offer-1: A fast publisher's last sends had no outcome beside two full servers

**Found by** a run of `bin/test`, in which `DurableBacklogTest.fullServerThatRestartsServesTheWholeBacklog` failed with three servers.

**How it showed.** A durable subscription filled two of three servers, and an app published at the third. Its last sends were neither stored nor refused. With warm servers on tmpfs, that was 1 of 15 runs, and with cold
ones none of 133. In the simulator it was 37 of 150 seeds.

**Cause.** The third server limited its bytes in flight to a quarter of its neighbours' last offer. An offer is renewed once in a tick of 20 ms, and the acknowledgements of many round trips fit into that time.
So the sends passed both neighbours' limit and their reserve for custody. A send that has entered a stream cannot be refused.

**Fix.** An offer is a credit (`PeerOffers`). Each send that completes after the offer's ping is charged to it, at twice its size.

**Failed attempt.** Charging the size once left 28 of 300 seeds failing: headers and journal records made the stored bytes about a third larger. With the factor of 2, none of 400 fails.

**Cost.** A server sends at most half of its best neighbour's offer between two pings, which matters only when all neighbours are nearly full. Servers do not know of each other's sends,
so several fast publishers at different servers can still pass a reserve together ([K26](K26-waits-without-outcome.md)).

**Test.** `PeerOfferScenarioTest`, of whose five cases three fail without the fix. `DurableBacklogTest` is unchanged. With the fix, 60 of 60 warm runs on real servers passed, with a client buffer of 16 MB instead of 2.
