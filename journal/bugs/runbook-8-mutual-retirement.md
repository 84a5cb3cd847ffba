# runbook-8: two sides that retire each other left no roster

## Symptom

Found by an independent tester of the operator's tools, a model. Each side of a split retired the other with `--force`. After the heal every server
refused sends with `retired`.

## Cause

Each side checked only its own roster, and retirements were permanent.

## Fix

A side cannot tell a split from a destruction, so it cannot refuse. The retirement of unreachable servers now names the side that made it. Of two records
that each retire a server of the other's side, only that of the larger side counts. So the remaining side never applies its own retirement.
Voiding both was rejected: then the servers that go on would have to undo one, on which drains, durable subscriptions and stability rely.

The other side has replaced the remaining one's copies of durable subscriptions. Its removals would have deleted those copies, so a server that a void
record names keeps them and lists them again.

## Cost

One control record is new. Retirements of 0.2.0 stay unconditional, and so do those of three sides that each retire only the next. The manual keeps the
repair with two new servers for those.

## Tests

`OperationsScenarioTest.sidesThatRetireEachOtherKeepARoster` fails without either part.
