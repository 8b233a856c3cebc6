# L707: a volume that was mounted late got a silent gap

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The archiver starts before its volume is mounted. It wrote below the mount point, continued on the volume after the mount, and stayed ready.

**Cause.** It compared its position with the store only at its start.

**Fix.** It surveys the store periodically, and from the beginning once an object has vanished; see [the inventory](../decisions/archive-inventory.md). A write also locks the directory that is at the path now, and creates no root.

**Cost.** A list of the retained segments every 5 minutes. Until the mount, the directory below the mount point is a new archive that starts at the floor, and a reader of that path takes earlier rounds for expired.

**Test.** `TestVolumeThatIsMountedLateGetsAllRounds`, `TestRunningArchiverRepairsItsStore` and `TestPutLocksADirectoryThatHasReplacedTheRootAndCreatesNone`.

**Open.** `TestNewArchiveBelowAMountPointConfirmsNoExpiry` is expected to fail. An empty mount point cannot be told from the location of a new archive.

**Review.** A second model checked that. The archiver has no state outside its store, so both cases give it the same inputs, at every start. Telling them apart needs a new input, such as a flag that must be given to create an archive. That would change the documented first start, and has not been tried. The wrong `expired` ends with the mount, and no round is lost.
