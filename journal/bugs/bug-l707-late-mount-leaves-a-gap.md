# L707: a volume that was mounted late got a silent gap

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The archiver starts before its volume is mounted. It wrote below the mount point, continued on the volume after the mount, and stayed ready.

**Cause.** It compared its position with the store only at its start.

**Fix.** It surveys the store periodically, and from the beginning once an object has vanished; see [the inventory](../decisions/archive-inventory.md). A write also locks the directory that is at the path now, and creates no root.

**Cost.** A list of the retained segments every 5 minutes.

**Test.** `TestVolumeThatIsMountedLateGetsAllRounds`, `TestRunningArchiverRepairsItsStore` and `TestPutLocksADirectoryThatHasReplacedTheRootAndCreatesNone`.

**Second fix.** Until the mount, the directory below the mount point was a new archive whose start record made readers call all earlier rounds `expired`. The archiver cannot tell an empty mount point from a new location, so it no longer claims to: its own start record is `unexplained`, as for an archive of release 0.6.0. Only `--from-round` confirms an omission. A flag that must be given to create an archive was rejected, because it would stay in the service's command line.

**Its cost.** If an archive starts after rounds have expired, those read as `unavailable` until the operator passes the `--from-round` that the archiver's warning names.

**Its test.** `TestNewArchiveBelowAMountPointConfirmsNoExpiry` was the expected failure. `TestOnlyAConfirmedStartAndOtherNamespacesAreExpired` covers the confirmation.
