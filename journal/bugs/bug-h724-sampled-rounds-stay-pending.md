# H724: Sampled rounds can stay pending for good

Open. A model listed it from the journal. It was shown only in the simulator, for a round that is first stored after its gap has closed. A lost first header of the next term, or the replacement of most voters, should have the same effect.

Such a round must not be accepted, and no verdict or problem says that it never will be. A fix needs a final verdict for rounds that were given up. None was tried.

Test: `TestRoundInAClosedGapDoesNotStayPending`, which is expected to fail.

## Traffic

Such a round also caused traffic until it expired. The publisher now requests no attestations for a round in a closed gap, and a node whose proof shows that gap asks for the seal once in 16 intervals. `TestPublisherRequestsNoAttestationsForARoundInAClosedGap` and `TestMemberRarelyPollsForTheSealOfARoundInAClosedGap` show both. The cost is that a member whose first three polls miss an existing seal of such a round waits that long for the next.
