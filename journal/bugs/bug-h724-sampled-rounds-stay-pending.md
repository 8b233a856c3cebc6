# H724: Sampled rounds can stay pending for good

Open. A model listed it from the journal. It was shown only in the simulator, for a round that is first stored after its gap has closed. A lost first header of the next term, or the replacement of most voters, should have the same effect.

Such a round must not be accepted, and no verdict or problem says that it never will be. A fix needs a final verdict for rounds that were given up. None was tried.

Test: `TestRoundInAClosedGapDoesNotStayPending`, which is expected to fail.
