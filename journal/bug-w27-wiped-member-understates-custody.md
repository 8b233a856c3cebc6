# W27: a wiped member showed a smaller set, and lost its offer

**Found by** a model that read the journal, which named both as limits.

**Cause.** An isolated node with an empty disk cannot know its set, but its status showed the default one. An offer through the API was only on the disk, so after a wipe the count fell one window later.

**Fix.** While [the custody is unknown](bug-w26-wiped-member-accepts.md), `advertised_columns` and `custody_history` are `null`, and the metric is absent. An intact node shows its set from the first reply, as before.
The record now carries an offer through the API, and the configured count that it replaced. The node takes the offer back unless the configuration has since changed to another count.

**Cost.** Programs that read the status of a new node must expect `null`. Such a record has version 4 and two more bytes; by the record format's rule, earlier releases verify and pass it on.

**What remains.** After a restored snapshot of the volume, the node shows the old set with `is_custody_provisional`.

**Tests.** `TestOnlyANewOrCopiedDiskMakesTheCustodyUnknown`, `TestOfferSurvivesADiskLossUnlessTheConfigurationChanges` and `TestGuardsOfIsolatedNode`.

**Check by another model.** What remains cannot be fixed. An isolated node has the same disk and the same input after a snapshot's restore as after a restart, and promise 3 requires the restarted one to show its set from the first reply. The set is marked as provisional, and no refusal is definitive meanwhile. `TestIsolatedMemberFromASnapshotShowsNoSmallerSet` is expected to fail.
