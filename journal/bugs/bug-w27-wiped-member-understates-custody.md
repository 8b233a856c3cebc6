# W27: a wiped member showed a smaller set, and lost its offer

**Found by** a model that read the journal, which named both as limits.

**Cause.** An isolated node with an empty disk cannot know its set, but its status showed the default one. An offer through the API was only on the disk, so after a wipe the count fell one window later.

**Fix.** While [the custody is unknown](bug-w26-wiped-member-accepts.md), `advertised_columns` and `custody_history` are `null`, and the metric is absent. An intact node shows its set from the first reply, as before.
The record now carries an offer through the API, and the configured count that it replaced. The node takes the offer back unless the configuration has since changed to another count.

**Cost.** Programs that read the status of a new node must expect `null`. Such a record has version 4 and two more bytes; by the record format's rule, earlier releases verify and pass it on.

**What remains.** After a restored snapshot of the volume, the node shows the old set with `is_custody_provisional`.

**Tests.** `TestOnlyANewOrCopiedDiskMakesTheCustodyUnknown`, `TestOfferSurvivesADiskLossUnlessTheConfigurationChanges` and `TestGuardsOfIsolatedNode`.

**Why the rest cannot be fixed.** Take a snapshot of a member with 8 columns, and start the member from it without peers, in two histories:

1. Nothing happened after the snapshot, so the disk is intact. Promise 3 requires the 8 columns from the first reply.
2. The member rose to 24 after the snapshot. Showing 8 understates its set.

The disk has the same bytes and inodes, and no message arrives, so the member gives the same answer in both. It shows 8 as provisional and refuses nothing definitively, as promise 3 prescribes for an old disk.
`TestIsolatedMemberFromASnapshotShowsNoSmallerSet` runs both histories from one snapshot. It requires the first result, and is expected to fail on the second.

A second model checked this argument, and found that it holds.

What remains is a limit of the threat model in `docs/promises.md`, and no longer a known issue.
