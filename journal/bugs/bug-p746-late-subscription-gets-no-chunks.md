# P746: A child waited for chunks that its new parent never sent

A model found it in the chunk timelines of `throughput/8mb-restarts`. A fifth of a restarted member's custody arrived only after 1.2 s, when it was overdue.

**Cause.** A parent plans its deliveries when it gets the header. A child that subscribed just before its own header counted on the parent, although the subscription had arrived after the parent's. That happens at any interval, to any member that changes a parent near a release.

**Fix.** A child that subscribed within the last 300 ms and half a round trip also requests those chunks from the parent.

**Cost.** One control message for each such parent, and its reply. A parent that had planned the chunk sends it once.

**Test.** `TestChunksAreRequestedFromAParentThatMayHavePlannedTheRoundBeforeTheSubscription`, which fails without the fix.
