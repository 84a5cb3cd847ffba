# K6: a remainder was served as the whole retained state

## Symptom

Found in the project's own records. With one flipped bit at each of two servers, the largest remainder became the state, with only a log line.

## Cause

That was the design, to keep reads available. One failed read of a file was enough to count as damage.

## Fix

Reads stay `unavailable` until `log declare-lost retained`, which needs an answer from every server after the command's start. Files that could not be
read are tried again every 2 s while no peer has the state. A copy of a baseline is no longer deleted after a failed read either.

## Cost

Without a whole copy, reads of the state need an operator.

## Tests

`StateCopyScenarioTest.remainderOfTheRetainedStateIsServedOnlyAfterADeclaration` and `retainedStateReturnsWhenItsFilesAreReadableAgain`
