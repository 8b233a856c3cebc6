# L717: after an unconfirmed launch, archived rounds of the continued chain were not listed

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** A launch from an old backup is signed and not confirmed. The original disks return, and the old chain continues under that update. Its expired rounds after the backup read as given up.

**Cause.** Only a second launch could tell the archive that the first had no effect ([W451](bug-w451-failed-launch-voids-the-archive.md)).

**Fix.** The chain is the evidence: a checkpoint from after the update counts a header from before it, beyond all rounds that the launch knew. A reader or an archiver that needs such a round looks for that header in the later segments, and then among the retained headers. The archiver stores it again, so the evidence outlasts the window.

**Cost.** The search of the network reads the retained headers, once in a process. If no archiver runs for a whole window after the update, the evidence expires, and those rounds can only be fetched.

**Test.** `TestRoundsAfterAnUnconfirmedLaunchAreListed`.

**Open.** `TestRoundsAfterAnUnconfirmedLaunchAreListedAlthoughNoArchiverRanForAWindow` is expected to fail.

**Review.** A second model checked the remainder. Once the evidence has expired, the updates, the archive and the current checkpoint are the same whether or not the launch took effect. The only exception is an archive that ends at the parent of the oldest retained header. So no reader can decide it with today's formats, but it is not unfixable: the checkpoint could state the round that the first term after a launch has inherited. That changes a stored format, and has not been tried.
