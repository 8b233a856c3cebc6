# W702: the publisher key alone retracted a committed checkpoint

A model tester of the guards found this with a mock that had only the publisher key. It claimed a term and proposed the previous checkpoint. 22 of 32 voters voted, and an acknowledged entry left `list`.

**Cause.** In a new term, a voter required only the checkpoint before its last vote, and trusted the candidate to have chosen the newest report. Only the holders of the proof knew better.

**Fix.** A voter keeps its last vote in every term, until it has a newer proof. [Locked votes](../decisions/locked-votes.md) has the design and the rejected ones.

**Cost.** A voter whose last vote was given up fetches one proof before it votes again. A hostile publisher can leave conflicting votes, which stop commits until a key rotation; it could stop them before too. The stored vote lost five fields, and earlier votes still open.

**Retired committees.** A model tester of this fix had the voters of an earlier committee commit in a far higher term, and a key rotation took that proof as its base. They had refused an older committee only until the next update, and only nodes preferred the later committee's proof, if it came first. A voter now refuses a committee that its proof or last grant has retired. Nodes, readers and commands keep the later committee's proof in either order, and a node sends its own to anyone who names another committee. `TestVoterRefusesARetiredCommitteeAfterAnUpdate` and `TestProofOfARetiredCommitteeHidesNoLaterRound` cover that.

**What remains.** A voter without a vote has nothing to keep, and takes the publisher's word unless it holds a proof. So the key can still retract a checkpoint if such voters and those that missed it are a quorum: after lost or restored disks, or while a new committee is about to take over. A model tester showed it with five voters, of which two were cut off and one was restored. Closing that needs signed reports of the other voters at every recovering one, which has not been tried. A node whose proof is retracted now reports `rounds_superseded` (`TestNodeReportsThatALaterCheckpointRetractsItsProof`). `TestNewVoterCannotBeMadeToRetractACheckpoint` is expected to fail.

**Tests.** `TestHostileCandidateExploitsEveryWeakerLock` finds the bug in the model, and `TestHostileCandidateRetractsNothing` none with the new rule. `TestVoterRefusesAChangeOfCommittedRounds`, `TestOnlyANewerProofReleasesAVoterFromItsLastVote`, `TestVoterKeepsAProofThatIsOlderThanItsLastVote` and `TestRecoveringVoterAdoptsNothingThatRetractsItsProof` test the voter. The first had required the unsafe vote.
