# time-1: A retained state lacked messages that the server's view had acknowledged

**Found by** a developer, a model, in one run of `bin/audit-local --minutes 10 --seed 1993183711` on 8 nearly saturated cores.

**How it showed.** A state lacked writes that members of the view had acknowledged 0.8 to 1.4 s before the request (`STATE_AGE`). The server
installed a view of itself alone 1.7 s after the request. The run was not reproduced on processes. The simulator shows the same result.

**Cause.** A server that is behind leaves its view, and three paths then lowered the barrier's target.

- `QueryRounds.Round` dropped the servers that left the view, although they were reachable.
- The client repeats a request whose barrier failed, and the repetition was answered for the smaller view.
- A barrier passes after 3 s if its rest cannot be obtained. Reports are compact, so they omit a quiet stream on which delivered batches
  depend, and such a dependency counted as unobtainable. This also affected the barrier of MQTT connections and `getLastSequence`.

**Fix.** A round asks the members of the view at the request for as long as they are reachable. The target of a failed barrier joins those of
the next ones, until one passes. A missing dependency of a batch that a neighbour has delivered is obtainable.

**Cost.** A server that left its view answers no state request until it has delivered that target. Clients move to another server.

**Test.** `ComponentBarrierScenarioTest.repeatedBarrierCoversTheViewOfTheFirstRequest`. Its four cases fail without the fix.
