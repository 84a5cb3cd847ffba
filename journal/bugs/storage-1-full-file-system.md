# storage-1 and core-5: a full XFS, or a lack of inodes, stopped the server

## Symptom

Found by independent testers of storage and of the core, both models. The server exited with "No space left on device" when it created a
file.

## Cause

`FileDisk.open` guessed ENOSPC from under 64 KiB of free space. XFS refuses an inode with more than that, and a rename never mapped the
error.

## Fix

`SpaceCalls` creates and renames files through the C library, and maps ENOSPC and EDQUOT to `DiskFullException`.

## Cost

One more `open` for each file that is opened for writing.

## Tests

`FileDiskTest.reportsAFailedCreationAsAFullDisk` fails without the fix. It mounts a tmpfs with no free inode, and is skipped without root.
The reproduction on XFS kept running in 8 rounds.
