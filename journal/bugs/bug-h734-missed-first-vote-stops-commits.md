# H734: voters that missed their first vote stopped commits

A model tester of [vote reports](../decisions/vote-reports.md) killed two of five voters between their grant and their first vote after a launch. The others committed, and one of them died. With one of the two back, nothing was committed for 165 s, until the run ended. No release has the bug.

**Cause.** Once the committee had a round, a readmitted voter needed the reports of half of the voters with confirmed votes, although it had lost no vote. With both back, only a flaw of [W702](bug-w702-new-term-retracts-a-checkpoint.md) ended the stall.

**Fix.** A voter stores when its recovery began, and whether the readmitting committee had a seat for it. If the recovery precedes the last launch or base, or its seat, a quorum of reports suffices. The tester's script then committed about 2 s after the restart, with one or two voters back, and after `registry add` (real processes, 2 s interval).

**Cost.** The stored vote has two more numbers until the first vote. A hostile publisher can misuse either rule against a voter that has forgotten; W702 lists the conditions.

**What remains.** A voter that is readmitted to its seat after the launch, or whose clock is ahead by more than its uptime at the launch, may have lost a vote as far as it knows. Until its first vote it needs half of the voters, as it did until its readmission. `--replace-committee` ends such a stall if they never return. It is a cost of W702's fix, which was kept because a retraction is worse.

A second model tester showed that stall with two wiped voters of five, and also without a lost disk, after a rotation of the registry key, where the rule does not cover the outgoing committee. For the latter, a voter that has kept all of its votes could report itself as confirmed; that was not tried.
No node named the cause, because each term ended before its check was old enough to be reported. The age now carries over. That alone showed nothing on real processes, because a node reports one problem per code, and the general `quorum_at_risk` came first. So it has its own code, `awaiting_vote_reports`.

**Tests.** `TestVoterThatMissedItsFirstVoteAfterALaunchNeedsOnlyAQuorum`, `TestNewVoterThatMissedItsFirstVoteNeedsOnlyAQuorum` and `TestStalledCheckIsReportedAcrossTerms`. `TestReadmittedVotersThatMissedTheirFirstVoteNeedOnlyAQuorum` is expected to fail. The rotation has no test.
