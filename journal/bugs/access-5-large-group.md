# access-5: a group of some thousand members stalled its server

## Symptom

Found by an independent tester of access and limits, a model. With 4,000 members at one server, an unrelated app waited 7.3 s and the server
left the view.

## Cause

Each change compared and parsed the whole list for each member on the protocol thread.

## Fix

The list is compared once. Each connection parses it on its own thread, and only the newest one if several wait. The lists for one server's
members are bounded by 64 MiB together, of which a group may take what it leaves free. A limit on the size of a group was rejected: 3,200
members on 320 servers cost each server little.

## Cost

One group has about 900 members with short names at one server.

## Tests

`GroupLimitScenarioTest.reportsOfOneGroupAreBoundedAndOtherGroupsStayOpen`.
