# operator-8: two new servers acknowledged sends before `roster add`

## Symptom

Found by an independent tester of the operator's tools, a model. Two servers that were in no member's roster acknowledged 100 of 100 sends.

## Cause

Each took the other as its second server, since their cluster file listed both.

## Fix

A server that started empty refuses sends with `no_second_server` until every member that it reaches lists it. The first attempt kept it unready
instead, which would hang a script that waits for `/ready` before `roster add`.

## Cost

None.

## Tests

`RosterChangeTest.newServersRefuseSendsBeforeTheirAddition`
