# W4: restored voters let a publisher retract an entry

**Found by** a model that read the journal; a model tester then showed it on real processes (`history/known01_restored_voters.py`).

**How it showed.** Of 20 voters, 6 missed an acknowledgement and 7 were then restored from earlier copies. They elected the standby, the entry left `list`, and its retry got a second reference.

**Cause.** A restored vote looked intact, unless the operator deleted it.

**Fix.** The vote now contains the inode numbers and birth times of its own file and directory, or their file indexes on Windows. On a mismatch the voter recovers like a wiped one, but still reports its grants and checkpoint.
The directory is included because a backup of hard links shares the file. Renaming and `chmod` change neither value; the change time, which an earlier release used, did. A vote of an earlier release counts as intact, and is rewritten at the start.
Only Linux was run. The code for macOS, FreeBSD and Windows was only compiled.

**What remains.** A snapshot of a volume keeps both values. A voter that is rolled back in that way, while the intact voters are silent, cannot be told from one that lost power before those voters died. The same holds for the original directory that a move left behind, as a model tester showed on real processes. It also holds for a backup that an earlier release made, and on a Linux file system without birth times.
Inode numbers alone would not help there: in a trial, a directory that was deleted and restored got the same two numbers in 3 of 3 runs.
These count against the overlap of the quorums, as before: 26 of 255.

**Review.** A second model built two stricter rules for an election that rests on restarted voters, each of which `network launch` overrides. Both make the test of snapshots pass, and both were discarded.

| Rule | Result |
|---|---|
| Every voter must answer. | `TestIntactElectionQuorumIsEnoughAfterAllRestart` and `TestNewCommitteeNeedsTheConsentOfTheOld` elect nobody: a power cut and one dead voter stop the network. |
| Four fifths must answer, which tolerates 76 of 255 snapshots. | The second test elects nobody: below five voters one dead voter still suffices, and otherwise any absence of more than a fifth. |

To repeat the first, replace `c.hasAwaitedSilentVoters(votes)` by `voters.isLaunchConfirmed` in `hasInformedConsent`, and run `go test ./internal/protocol/election -run 'Snapshots|IntactElectionQuorum|NewCommitteeNeeds'`. A third model did so, with the same result.

No rule can do better. Take a network in which all voters lose power at the time of the snapshots, and the informed ones never return. The nodes that are up have the same disks and receive the same messages as after the rollback, and that network must continue.

**Cost in availability.** A moved or restored voter does not vote until a publisher readmits it. If those and the absent voters exceed half, every voter must answer, and before an election the operator must run `network launch`; see [L2](bug-l2-wiped-quorum-second-chain.md). Each vote costs two more `statx` calls.

A further model checked the argument that no rule can do better, and found that it holds.

**Tests.** `TestVotersWithCopiedFilesCannotHideACertifiedRound`, `TestVoteFileIsIntactAfterARenameAndNotAfterACopy`, `TestVoteOfAnEarlierReleaseIsIntactAndItsLaterCopyIsNot` and `TestNodesThatMoveInTurnNeedNoConfirmation`.
`TestVotersWithSnapshotsBeyondTheOverlapCannotHideACertifiedRound` is expected to fail, and shows what remains.

**Backups of 0.4.0 and earlier are covered.** Their votes have no file ID, and counted as intact. Such a vote now counts only if every registered voter answers, or after `network launch`, until its next grant. Treating it as a copy was rejected, because every upgrade would then need a launch. `TestVotesOfAnEarlierReleaseNeedAllVotersOrAConfirmation` fails without the fix.

## One rollback among three voters, and rollbacks that a proof exposes

A model tester with a record check showed two cases on real processes that the argument above does not cover. One of three voters returned from a snapshot, or from the directory that a move had left, while the informed one was down. A failover dropped an acknowledged entry.

**Fix.** An election needs half of the voters without one that has not voted since its start, or else every voter or a launch. From four voters on, that matters only if exactly half are intact, as when all of five restart, one stays down and one has a new disk. A running term among three ends in the same state if another publisher is out of reach, because the restarted voter may have elected that one.
A voter whose signature is in a proof that is newer than its vote recovers. Before an election that rests on restarted voters, the candidate asks the other publishers, and 16 full-custody nodes and holders, for such a proof.

**Cost.** With three voters and one down, the restart of another blocks elections until it has voted again; if no term is running, that needs the third or a launch. A start after a power cut waits up to 2 s for silent publishers and holders. If a proof exposes most voters, the network needs a launch.

**Tests.** `TestTwoOfThreeVotersElectOnlyIfNeitherHasJustRestarted`, `TestRolledBackVoterOfThreeDoesNotReviveALowerTerm`, `TestProofOfAStandbyExposesAnyNumberOfRollbacks` and `TestVoterRecoversOnceAProofHasAVoteThatItForgot`. `TestNewCommitteeNeedsTheConsentOfTheOld` now has five voters, because it relied on two restarted ones of three.

Several rollbacks that no answering node can expose remain, by the argument above.

## Key rotations with three voters

A further model checked the argument again. It holds for elections, but did not cover the commands: a rotation took its base from two of three voters, although one had just restarted. It now applies the election's rule, and then waits for the third. The operator can still name the base with `--base-round`. `TestRotationDoesNotRelyOnOneRestartedVoterOfThree` fails without that. A replacement has no such rule; its prompt says that it gives up what only silent members know.

The tolerated numbers need an honest publisher. Two quorums can share a single voter, and voters do not verify an election. Having every restarted voter obtain [reports](../decisions/vote-reports.md) would tolerate one rollback, but a bare quorum could then not commit after one restart.

[Dated recoveries](../decisions/dated-recoveries.md) do not help against a snapshot, whose voter draws no nonce. They could expose the directory that a move left behind, if every voter kept the last nonce of each seat and an elector had voted since the move. That was not built.

A model's review found a further fix to try. On a file system without birth times, a restore of the files is not detected, but the inode's generation (`FS_IOC_GETVERSION`) changed in three of three restores on ext4 with small inodes, and survived a remount.
