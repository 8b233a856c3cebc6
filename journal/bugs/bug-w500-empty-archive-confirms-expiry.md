# W500: an empty mount point made archived data expired

A model tester found this by reading, and showed it in a unit test. No release had it.

**Trigger.** A reader's `--archive` names a mount point whose volume is not mounted, or a wrong S3 prefix. Every read of an expired entry then failed with `expired`. For alt-DA that is a 404, which stops `op-node`, although the manual promises `unavailable` for an unreachable archive.

**Cause.** The guard against a missing volume tested only whether the directory exists. An empty one counted as an archive that lacks the round.

**Fix.** A location without any segment confirms no expiry, so the error is `unavailable` and says that it is empty. An archiver writes its first segment at its start, so a working archive is never empty for long.

**Test.** `TestOnlyAReadableArchiveConfirmsExpiry` failed before the fix.
