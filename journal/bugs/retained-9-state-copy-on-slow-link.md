# retained-9: a copy of the state never ended on a slow link

## Symptom

Found by an independent tester of the retained state, a model. At 3 Mbit/s, 42 MiB had arrived for a state of 6 MiB after 120 s.

## Cause

The request for a page was repeated every 2 s, each repetition queued the page again, and the fifth discarded all pages.

## Fix

A repeated request gets a small marker on the page's connection. Only a marker that arrives without its page causes a resend. Pages have 256 KiB, a
subject may span them, and the timeout for a page doubles when it expires.

The download of a baseline had the same mistake. It now accepts a late page, and its timeout follows the time that pages take.

## Cost

A page takes a round trip, so smaller pages make a copy slower over a fast, long link.

## Tests

`StateCopyScenarioTest.retainedStateCrossesASlowLinkOnce` and `RetainedStateTest.subjectSpansThePagesOfATransfer`. The reproduction took 18 s and 6
MiB.
