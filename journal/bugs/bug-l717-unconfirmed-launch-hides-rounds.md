# L717: after an unconfirmed launch, archived rounds of the continued chain were not listed

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** A launch from an old backup is signed and not confirmed. The original disks return, and the old chain continues under that update. Its expired rounds after the backup read as given up.

**Cause.** Only a second launch could tell the archive that the first had no effect ([W451](bug-w451-failed-launch-voids-the-archive.md)).

**First fix.** The chain is the evidence: a checkpoint from after the update counts a header from before it, beyond all rounds that the launch knew. A reader or an archiver that needs such a round looks for that header in the later segments, and then among the retained headers. The archiver stores it again, so the evidence outlasts the window.

**Its cost.** The search of the network reads the retained headers, once in a process. If no archiver runs for a whole window after the update, the evidence expires, and those rounds can only be fetched.

**Second fix.** Once that evidence had expired, the updates, the archive and the checkpoint were the same whether or not the launch took effect. So the checkpoint has a new section. A term that inherits a checkpoint from before the launch, with more rounds than the update names, records that round and its configuration. All later checkpoints keep it, and a reader takes it from the network's checkpoint or from a later segment. If a base precedes that term, the reader derives the same from the base's checkpoint. The search for a header remains for chains that continued under release 0.6.0.

Voters refuse a continuation that is dropped later, or that names a round which is undecided, in a gap or of the new chain. They do not require one, and do not check its parent version, because a voter's last vote need not be the inherited checkpoint, and a refusal would stop the network. A thief of the publisher key who wins the first term after such a launch can therefore leave those rounds unlisted, as before this fix.

**Cost.** 24 bytes in every later checkpoint for each such launch, up to 256 of them. A confirmed launch adds nothing.

**Tests.** `TestRoundsAfterAnUnconfirmedLaunchAreListed` covers the first fix. `TestRoundsAfterAnUnconfirmedLaunchAreListedAlthoughNoArchiverRanForAWindow` was the expected failure, and its mock publisher now records the continuation. `TestReturningNodeReportsCommittedRoundsOnlyIfTheLaunchHasSupersededThem` shows that a real publisher does so and that the voters commit it. `TestVotersAllowOnlyTheContinuationsOfATermsFirstCheckpoint` has the voters' rules.
