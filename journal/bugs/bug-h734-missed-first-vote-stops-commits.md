# H734: voters that missed their first vote stopped commits

A model tester of [vote reports](../decisions/vote-reports.md) killed two of five voters between their grant and their first vote after a launch. The others committed, and one of them died. With one of the two back, nothing was committed for 165 s, until the run ended. No release has the bug.

**Cause.** Once the committee had a round, a readmitted voter needed the reports of half of the voters with confirmed votes, although it had lost no vote. With both back, only a flaw of [W702](bug-w702-new-term-retracts-a-checkpoint.md) ended the stall.

**First fix.** A voter stored when its recovery began, and whether the readmitting committee had a seat for it. If the recovery preceded the last launch or base, or its seat, a quorum of reports sufficed. A hostile publisher could misuse both rules (W702). A second model tester showed that the stall remained with two wiped voters of five in a running term, and after a rotation of the registry key, where the rules did not cover the outgoing committee.

**Fix.** [Checkpoints list the voter's recovery nonce](../decisions/dated-recoveries.md) from its first reply until it is confirmed, also across failovers. Any proof with the nonce confirms it, whenever it returns. It then votes without reports, and its own report counts for an outgoing committee.

**Cost.** See the design.

**Limit.** If no quorum has committed anything since the loss of the disk, the voter needs half of the others, as its readmission does. A commit of the wiped and the silent voters is possible then. The former expected failure required a vote in that state, and so contradicted `TestWipedVotersDoNotVouchForEachOther`; its replacement has the commit.

No node named the cause, because each term ended before its check was old enough to be reported. The age now carries over. That alone showed nothing on real processes, because a node reports one problem per code, and the general `quorum_at_risk` came first. So it has its own code, `awaiting_vote_reports`.

**Tests.** `TestCommitsContinueWithReadmittedVotersThatMissedTheirFirstVote` and `TestReadmittedVoterCompletesTheOpenProposal` run whole nodes. `TestReadmittedVotersThatMissedTheirFirstVoteNeedOnlyAProof`, `TestVoterThatMissedItsFirstVoteAfterALaunchNeedsOnlyAProof`, `TestNewVoterThatMissedItsFirstVoteNeedsOnlyAProof`, `TestVoterThatMissedItsFirstVoteReportsForTheOutgoingCommittee` and `TestStalledCheckIsReportedAcrossTerms` test the voter.
