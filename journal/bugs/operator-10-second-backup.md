# operator-10: a second backup left the first in place

## Symptom

Found by an independent tester of the operator's tools, a model. The documented commands, run twice, restored 100 of 200 messages.

## Cause

`cp -a` copies into a target directory that exists.

## Fix

The commands copy to a new name, and then rename that over the previous backup, which gets a number. `log verify` fails for a directory that contains
another data directory.

Two leads are closed with it. With two servers the drain is refused, and the old commands then copied a running server; the stop no longer depends on
the drain. And a server may have released batches that its baseline does not cover yet. `drain` now waits for that baseline, and says so if an absent
server prevents it.

## Cost

A drain can take up to 3 s longer.

## Tests

`MaintenanceTest.verificationReadsTheRetainedAndSpillFilesAndRejectsANestedBackup` and
`StateCopyScenarioTest.drainSaysWhetherItsDirectoryIsACompleteBackup`

A drain just after an absence had ended gave up on the baseline at once, because the checkpoint that awaited stability was old. With all servers
in the view it now waits for up to 3 s from its own start. `drainSaysWhetherItsDirectoryIsACompleteBackup` failed without that.
