# W719: An accepted round was pending after the loss of its log

A model listed it from the journal, and a model tester showed it on real processes. A member lost a log while it was stopped, and answered `pending` for an accepted round until it reached a peer.

**Cause.** The verdict was in that log. The index still named it, but the load dropped every index entry that the log did not confirm.

**Fix.** The load keeps one index entry for each verdict that it drops, so the mark survives restarts and expires with the segment. Such a round is answered with `backfilling` until it is accepted again. That covers removed, truncated and swapped logs.

Answering `backfilling` for every round without a header would need no mark. It was rejected, because it changes the answer for rounds that the node never had, and `pending` would return with the header.

**Limit.** If the index is lost too, the disk equals that of a node which never had those rounds, and they are `pending` as on a wiped node.

**Cost.** 128 bytes for each lost verdict.

**Test.** `TestAcceptedRoundIsNotPendingAfterTheLossOfItsLog` fails without the fix.
