# time-6: a short cut in a paced merge delays a site's messages after the heal (open)

**Found by** an independent tester of delays, a model, as a lead: 4.8 s on real processes. A developer, a model, reproduced it in the simulator.

**How it shows.** Sites 1 and 2 merge 40 MB of site 3, which site 2 gets at 10 Mbit/s. Site 1 is cut off for 2 or 2.5 s. Its messages from 3 to 6 s after the heal
then take up to 27 s to site 2. After a cut of 1.5 s or less they take 79 ms.

**Cause.** Site 1 holds all of the backlog, and delivers it at the pace of its view's lowest grant. In a view of its own it delivers the rest within a second.
Its later messages follow all that it has delivered, so site 2 needs the whole backlog first.

**Fix.** None was tried. Keeping the last grant of a site that has left would cover a longer cut, and would delay the backlog at an isolated site for as long.

**Test.** `DelayBoundScenarioTest.shortCutDuringMergeDelaysNothingAfterItsHeal` is expected to fail.
