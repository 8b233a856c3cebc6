# H732: a checkpoint with a quorum of votes was not committed

A model tester saw "the checkpoint of round 0 has 3 votes, and needs 3" for 90 s, until the run ended. Two of five voters had died during the proposal, and the standby then started for the first time.

**Cause.** The standby's seat counts as a voter until its record arrives. The proposer evaluated the quorum only when a vote arrived, and does not ask a voter twice.

**Fix.** It also does at each retry, twice a second. The certificate collector, the receipt sets and the sealer already repeat their evaluation. So does a poll, and a claim that wins no election times out.

**Cost.** One pass over the publishers' records at each retry of an open proposal.

**Test.** `TestCheckpointIsCommittedWhenAPublishersRecordLowersTheQuorum`.
