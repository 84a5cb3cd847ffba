# runbook-8: two sides that retire each other leave no roster (open)

## Symptom

Found by an independent tester of the operator's tools, a model. Each side of a split retired the other with `--force`. After the heal every server
refused sends with `retired`.

## Cause

Each side checks only its own roster, and retirements are permanent.

## Fix

None for the outage. A side cannot tell a split from a destruction, so it cannot refuse. Voiding both retirements at the heal was designed and not
built: drains, durable subscriptions and stability all rely on a retirement being final, and each side has trimmed what the other lacks.

The manual now has a repair. Two new servers in the cluster file fetch the history from the retired ones and form the roster. On real processes they
had all 1,000 messages of both sides, and accepted sends.

## Tests

`OperationsScenarioTest.sidesThatRetireEachOtherKeepARoster` is expected to fail.
