# H724: Sampled rounds can stay pending for good

Open. A model listed it from the journal. It was shown only in the simulator, for a round that is first stored after its gap has closed. A lost first header of the next term, or the replacement of most voters, should have the same effect.

Such a round must not be accepted. For a round without a seal in a closed gap, `status` now says so with `rounds_given_up`, which does not lower the node's health. The verdict stays `pending`: `unavailable` means that the round is not sampled, and no final verdict would be true, because a member that was down must still accept the round if a peer has an earlier seal.

Test: `TestRoundInAClosedGapDoesNotStayPending`, which checks the problem, and expects the failure for the verdict.

## Traffic

Such a round also caused traffic until it expired. The publisher now requests no attestations for a round in a closed gap, and a node whose proof shows that gap asks for the seal once in 16 intervals. `TestPublisherRequestsNoAttestationsForARoundInAClosedGap` and `TestMemberRarelyPollsForTheSealOfARoundInAClosedGap` show both. The cost is that a member whose first three polls miss an existing seal of such a round waits that long for the next.
