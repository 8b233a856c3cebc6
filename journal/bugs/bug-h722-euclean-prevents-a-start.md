# H722: EUCLEAN on one log keeps a member from starting

Open. A model tester found it on real processes.

A member exits with status 1 if reads of its newest log fail with EUCLEAN, as with corrupt ext4 or XFS metadata. With EIO it starts, and repairs the rounds from its peers. A corrupt inode of that log has the same effect.

## Cause

At startup, `internal/store/disk.go` quarantines a segment only after EIO, although `isIOError` covers both. `ListDirectory` in `internal/base/vfs` fails as a whole if one entry cannot be examined.

## Test

`TestEUCLEANOnTheNewestLogPreventsNoStart` is expected to fail. The corrupt inode needs a damaged file system, and has no test.
