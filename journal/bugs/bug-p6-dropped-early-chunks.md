# P6: chunks that overtook their header were never sent again

A model listed it from this journal. A restarted member stored its custody late.

**Cause.** A member drops early chunks beyond 256 KiB from one peer, after 2 s, and while its custody is provisional. The parent counted them as delivered and ignored requests, so they waited for backfill.

**Fix.** The member keeps a bitmap of each peer's dropped chunks. At the activation it lists those of its parents under both `cancel` and `request`, which makes the parent forget the delivery. The request limits still apply. An earlier version's parent ignores the request, as before.

A larger buffer would only move the limit. Answering every repeated request would duplicate chunks that are still on a slow link.

**Test.** Both cases of `TestChunksDroppedBeforeTheHeaderAreSentAgain` failed before the fix: backfill fetched 48 and 42 chunks.

**Remainder with `dissemination = "pull"`.** That design has no parents, so dropped chunks are not requested again at the activation. In the simulated seed 1960573, a restarted publisher's chunks overtook its header at both full-custody nodes, and it was paused 0.8 s after the release.
Two stripes kept only 33 and 39 chunks, so the round was unavailable until the publisher resumed 40 s later. Nobody accepted it meanwhile. The checker reports promise 4, because the dropped chunks had arrived.
81e0f60 has the same 63 violations. With the default design, the schedule drops chunks too, and has no violation. No fix was tried.
`TestChunksDroppedBeforeTheHeaderNeedNoLivePublisherWithPull` is the expected failure. It also requires that the same messages suffice in their original order.

**Closed** with [P53](bug-p53-no-rebuild-after-a-restart.md), which has the same cause. The expected failure is now `TestChunksThatOvertakeTheHeaderNeedNoLivePublisher`.
