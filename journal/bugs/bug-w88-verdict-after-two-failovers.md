# W88: an accepted round was `pending` again after two failovers

**Found by** a model tester, on real processes; release 81e0f60 has it too. A publisher was cut off and kept signing. A member accepted a round of the second term, and then its disk was full for a few seconds, during which a third term started. For up to 6.5 s, the member reported that round as `pending`, with the deposed publisher's header or with none.

**Cause.** Of the next round, the member had only the deposed publisher's header, and a round's only header counts as the chain's. If the member had that header's parent, the chain rule selected it instead of the accepted variant. Otherwise the header was an orphan, which made the accepted round [unproven](bug-w11-superseded-by-number.md).

**Fix.** A variant with a seal, a verdict or a certificate loses to a branch of a lower term only if stored headers link that branch to a still higher term, as after a launch or an update with a base. An orphan of such a branch makes no round unproven. An accepted round that is unproven for another reason gets 503 `backfilling`, not `pending`.

Letting every such variant win was rejected, because an operator can give sealed rounds up.

**Cost.** Listing a round with this conflict reads the headers of the lower term's branch.

**Limit.** The rule does not cover a settled variant of a lower term than the dead branch's. That takes a third term that continues the first one, and a member that gets the second term's headers only after its verdict. It was not reproduced.

**Tests.** `TestAcceptedRoundIsSupersededOnlyByAContinuedBranch`, `TestAcceptedRoundBelowADeposedPublishersHeaderIsServedByNumber` and `TestReadByNumberWaitsForAMissingParent` fail without the fix.
