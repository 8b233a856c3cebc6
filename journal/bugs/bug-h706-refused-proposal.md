# H706: a refused proposal was never replaced

A model tester of earlier leads found this. A standby that had missed a launch won the term, and its first checkpoint had no votes until another publisher returned.

**Cause.** The first checkpoint took the marks of the standby's own proof, whose rounds the launch had given up. Voters refused in silence, and a proposal had no timeout.

**Fix.** The marks of a proof count only if the inherited checkpoint continues it. Voters answer with `CheckpointRefusal`. If the voters that have answered could elect a publisher, and no vote has arrived for two verdict timeouts, the publisher ends its term and forgets the proposal. The timeout doubles with each such term, because voters also refuse during long downloads. Silence ends no term, so overload causes no elections.

**Cost.** One message of the peer protocol.

**Tests.** `TestStandbyThatMissedALaunchCommitsInItsFirstTerm` and `TestRefusedProposalIsReplacedInANewTerm` fail without the fix. `TestUnansweredProposalDoesNotEndItsTerm` covers silence.
