# W702: the publisher key alone retracted a committed checkpoint

A model tester of the guards found this with a mock that had only the publisher key. It claimed a term and proposed the previous checkpoint. 22 of 32 voters voted, and an acknowledged entry left `list`.

**Cause.** In a new term, a voter required only the checkpoint before its last vote, and trusted the candidate to have chosen the newest report. Only the holders of the proof knew better.

**Fix.** A voter keeps its last vote in every term, until it has a newer proof. [Locked votes](../decisions/locked-votes.md) has the design and the rejected ones.

**Cost.** A voter whose last vote was given up fetches one proof before it votes again. A hostile publisher can leave conflicting votes, which stop commits until a key rotation; it could stop them before too. The stored vote lost five fields, and earlier votes still open.

**Retired committees.** A model tester of this fix had the voters of an earlier committee commit in a far higher term, and a key rotation took that proof as its base. They had refused an older committee only until the next update, and only nodes preferred the later committee's proof, if it came first. A voter now refuses a committee that its proof or last grant has retired. Nodes, readers and commands keep the later committee's proof in either order, and a node sends its own to anyone who names another committee. `TestVoterRefusesARetiredCommitteeAfterAnUpdate` and `TestProofOfARetiredCommitteeHidesNoLaterRound` cover that.

**Voters without a vote.** A model tester cut off two of five voters and restored a third, which took the publisher's word for the newest checkpoint. The voters of a new committee had the same gap, even with intact disks. Such a voter now needs [signed reports of the others](../decisions/vote-reports.md) before its first vote.

That costs a launch, a change of committee and a readmission two more round trips and up to 100 ms, and the publisher 96 bytes for each pair of a requesting and a reporting voter: 6.2 MB with 255 of each. A running term no longer offers a launch while under half of the voters are intact, others are silent and at most three fifths answer. That state now needs the silent voters or `--replace-committee`.

**Stale votes in a later term.** A model tester had the two stale voters vote for the retraction first, and the restored voter then voted too, in 6 of 6 runs. It had discarded the proofs and headers below the newest reported vote, and so took the committee for one without a round. It now keeps all of them since the last base or launch (`TestVotesOfStaleVotersInLaterTermsRetractNothing`). That costs no message, but a new term no longer ends the wait of a readmitted voter for half of the others ([H734](bug-h734-missed-first-vote-stops-commits.md)).

**Withheld votes, retired committees and clocks.** The publisher key could complete a proof with a vote that it had collected before the loss of a disk. It could also make a recovering voter believe that it had lost no vote, by a readmission in a retired committee, or with the help of a clock before the last launch. [Checkpoints now list the recovery nonces](../decisions/dated-recoveries.md), and the rules that relied on a clock or a seat are gone. `TestVoteThatWasWithheldBeforeADiskLossRetractsNothing` and `TestReadmissionInARetiredCommitteeRetractsNothing` were expected to fail. `TestVoteThatWasWithheldBeforeADiskLossGainsNoQuorum` and `TestClockBeforeTheLastLaunchRetractsNothing` use the product's voters.

**Hidden headers.** A report had only the newest header. The publisher key could replace that by one that names another committee, below a later vote of the stale voters, and a wiped voter then took its committee for one without a round. A voter now stores one header of its committee with its vote, and reports that too (`TestHeaderOfAnotherCommitteeHidesNoRoundFromAWipedVoter`). That adds one header to the stored vote.

**What remains.** Each case needs a hostile holder of the publisher key and a voter that has forgotten. In both, the voters have the inputs of a state in which the network must continue.

- A voter that does not recognize its rollback asks for no reports ([W4](bug-w4-restored-voters.md)). It looks like one of a bare quorum after a restart. `TestVoterFromASnapshotCannotBeMadeToRetractACheckpoint` is expected to fail.
- A quorum of the voters has voted for no round of its committee since the last base or launch, or has lost all of them, and reaches no node that has one. It has the same inputs as during that launch. `TestQuorumThatHasSeenNoRoundSinceALaunchRetractsNothing` is expected to fail.

A node whose proof is retracted reports `rounds_superseded` (`TestNodeReportsThatALaterCheckpointRetractsItsProof`).

**Tests.** `TestHostileCandidateExploitsEveryWeakerLock` finds the bug in the model, and `TestHostileCandidateRetractsNothing` none with the new rule. `TestVoterRefusesAChangeOfCommittedRounds`, `TestOnlyANewerProofReleasesAVoterFromItsLastVote`, `TestVoterKeepsAProofThatIsOlderThanItsLastVote` and `TestRecoveringVoterAdoptsNothingThatRetractsItsProof` test the voter. The first had required the unsafe vote. `TestHostileCandidateRetractsNothingAfterADiskLoss` adds a lost disk to the model. `TestNewVoterCannotBeMadeToRetractACheckpoint` and the tests in `election/history_check_test.go` fail without the reports.
