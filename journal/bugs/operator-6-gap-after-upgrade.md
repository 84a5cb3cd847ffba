# operator-6: An upgraded app stayed held after the heal

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** 0.1.0 stored number 20 on one side of a split, and the upgraded app continued with 21 on the other. Nothing of it was ever delivered.

**Cause.** The gap looked only at the mark of numbers with digests. A digest id has half of the name, so it cannot find the other mark.

**Fix.** The accepting server stores the whole name in a control record before it holds such a run, and the gap looks at both marks. A gap that 0.2.0 has left ends at the name's next connection, as before.

**Cost.** One control record before the first held run, and about 20 bytes in checkpoints for each such name.

**Test.** `NamedProducerScenarioTest.successorWithADigestIsDeliveredAfterAnUndigestedMessageAcrossASplit`.
