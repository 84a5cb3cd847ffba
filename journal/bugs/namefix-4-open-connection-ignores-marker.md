# namefix-4: An open connection kept deduplicating a name that had stopped counting

**Found by** an independent tester of the MQTT fixes, a model.

**How it showed.** One client sent number 1 with its own `producer` and `sequence`, and stayed connected. Another sent 2 to 11 and skipped a number. The first then sent an equal 2 to 11. Of 20 acknowledged messages, 10 were delivered.

**Cause.** The marker was read only for the first of a connection's consecutive numbers.

**Fix and cost.** Those of [namefix-2](namefix-2-new-message-dropped-after-marker.md).

**Test.** `ProducerNumberingTest.openConnectionStopsDeduplicatingANameThatAnotherClientMarks` fails without the fix.
