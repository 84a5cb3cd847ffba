# simulation-2: An orphaned request kept a server from fetching a lost batch

**Found by** `bin/simulate --seed 310084 --overload` at 473f7fba.

**How it showed.** One server had 61 of 642 messages 10 s after the faults. Its status listed streams that waited for `previous_site`, so the site barrier was suspected. The answers to those barriers had arrived, and waited for the same missing batch.

**Cause.** The server had restarted, and a neighbour still forwarded a request of its previous process. A backlog batch of the new request was lost. Each batch of another request
restarts the timer of the retry, since it may show a link that is still draining. So nothing was repeated until the orphaned request expired. A lost `Cancel` has the same effect.

**Fix.** While a stream has not advanced for 1.5 s, a server answers an overdue batch of an unknown request with a `Cancel`.

The first version did so at any time. Seed 12, whose link between two sites is congested, then missed the deadline of its recovery. It is not known why those frames mattered.

**Cost.** At most ten such frames a second for each stream.

**Test.** `OrphanedRequestScenarioTest`.
