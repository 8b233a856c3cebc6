# H100: a publisher's second record within a second was dropped

**Found by** the reproducer `history/rotation_revokes_accepted.py`, which timed out on c42e83b2. It had passed once before.

**Trigger.** The publisher key is rotated while the publisher and 6 of 21 voters are cut off. After the partition, the publisher learns the update and signs a record with its revoked key, and 0.2 s later one with the new key. In 6 of 22 runs on real processes, no term started within 15 or 30 s, and in the first failure none within 90 s. 0.5.0 resumed in 10 of 10.

**Cause.** A trace showed that the 15 other voters ignored the publisher's polls, because their directory did not call it a publisher. A node checks one record per second from a peer's summaries and left any other to a later pull, and the peer sends each record once. That the second record was dropped there is inferred from the times and from the fix.

**Fix.** The newest record that arrives too early is checked when the second has passed. Publishing then resumed in 24 of 24 runs. `TestRecordThatCloselyFollowsAnotherNeedsNoPull` failed before.

**The remainder.** The pull should have supplied the record from the six voters that had it. But a partition makes each side draw new neighbors from itself, those lived for at least 2 minutes, and other peers with equal record counts never compare directories.
A neighbor's lifetime now has the same mean and no minimum, so the first of all the nodes' neighbors is redrawn soon. `TestChangedRecordCrossesAHealedPartition` failed before that. It is unknown why 0.5.0, which has the same limit, passes the reproducer.

**Closed.**
