# storage-9: `directIo` crashed on blocks above 4 KiB

## Symptom

Found by an independent tester of storage, a model. On XFS with 16 KiB blocks the server exited at its first append.

## Cause

The JDK aligns direct I/O to the block size of the file system, and the log pads to 4 KiB.

## Fix

The start refuses the setting by name. Padding to larger blocks would write past the end of segments, whose sizes are multiples of 4 KiB in
stored logs.

## Cost

`directIo` is unavailable on such file systems.

## Tests

`FileDiskTest.refusesDirectIoOnLargeBlocksByName` tests the check. Only the reproduction mounts such a file system.
