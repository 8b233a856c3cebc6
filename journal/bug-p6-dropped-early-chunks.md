# P6: chunks that overtook their header were never sent again

A model listed it from this journal. A restarted member stored its custody late.

**Cause.** A member drops early chunks beyond 256 KiB from one peer, after 2 s, and while its custody is provisional. The parent counted them as delivered and ignored requests, so they waited for backfill.

**Fix.** The member keeps a bitmap of each peer's dropped chunks. At the activation it lists those of its parents under both `cancel` and `request`, which makes the parent forget the delivery. The request limits still apply. An earlier version's parent ignores the request, as before.

A larger buffer would only move the limit. Answering every repeated request would duplicate chunks that are still on a slow link.

**Test.** Both cases of `TestChunksDroppedBeforeTheHeaderAreSentAgain` failed before the fix: backfill fetched 48 and 42 chunks.
