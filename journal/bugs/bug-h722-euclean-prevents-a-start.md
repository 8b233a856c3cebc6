# H722: EUCLEAN on one log kept a member from starting

A model tester found it on real processes. A member exited with status 1 if reads of its newest log failed with EUCLEAN, as with corrupt ext4 or XFS metadata, or if the inode of that log was corrupt.

## Cause

The start quarantined a segment only after EIO. `ListDirectory` failed as a whole if one entry could not be examined. A file with a corrupt inode cannot be renamed either, so its rounds could not have been stored again.

## Fix

`vfs.IsDamage` covers EIO, EUCLEAN, EBADMSG and ESTALE. The store's listing tolerates a damaged entry, while the publisher's queue still refuses one. If damage prevents the rename of a log or an index, the files are quarantined under their own names, and the segment continues in `FIRST+COUNT.replacement.*`. After a repair of the file system, the old files are copied back and deleted like any quarantined ones.

A permission error still prevents the start, because it is the operator's to fix.

## Cost

Pruning cannot delete such a file, and reports `store_failure` until the file system is repaired.

## Tests

`TestEUCLEANOnTheNewestLogPreventsNoStart` and `TestSegmentWithACorruptInodeIsReplaced`. The listing needs a damaged file system, and was checked only on real processes.
