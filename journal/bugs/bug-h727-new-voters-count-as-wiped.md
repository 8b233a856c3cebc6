# H727: voters that never had a seat counted as wiped

A model tester of the operator's tools found two cases. If the publisher died just after claiming a term for a mostly new committee, or if `--replace-committee` seated mostly new voters, no publisher was elected while one of them was down.

**Cause.** A member without a stored vote cannot be told from one that has lost it. A committee that may have acted needs half of its voters intact, or the reply of all.

**Fix.** A running term readmits the new voters before it ends for their committee, while the old one can still show that they have missed nothing.

A replacement's update lists the recovery nonces that its seats have reported to the command. A nonce ends with the readmission or the store, so a voter that still reports it has lost nothing since the update was signed, and counts as intact for that committee.
Taking the replacement itself as the confirmation was rejected: it stays in the configuration, and would let the same voters start a second chain after a later loss of their disks. The list stays there too, but names no later recovery.

**Cost.** A change of committee takes one more poll and readmission. A replacement's update grows by up to 21 bytes for each seat. Earlier releases ignore the key.

**Restarts.** A nonce lasted for one process, so new voters that restarted before the first election looked wiped. A voter now stores its nonce once a command has asked for it. A copy of the store draws a new one. A voter with a stored nonce counts as restarted, because its volume may be a snapshot.

**A publisher that starts.** It was elected straight into a new committee, and a crash within that election left the new voters unadmitted. It now takes a term in the old committee first, if that can elect. That costs one more election.

**What remains.** The old committee cannot elect, because half of it has left the registry or the registry key was rotated, and the publisher dies within the election of a committee of mostly new voters. A silent one of them then needs `network launch`, which `status` names ([H707](bug-h707-launch-with-a-silent-voter.md)). The new voters look like ones that have committed and lost their disks. The outgoing voters could store whether they have reported for the new committee, without which it commits nothing; that was not tried.

**Tests.** `TestFailoverDuringAChangeOfCommitteeNeedsNotEveryNewVoter`, and `TestReplacementStartsWhileOneNewVoterIsDown`, which fails without the list. `TestRestoredNetworkContinuesWithoutALostVoterOnlyAfterAReplacement` checks that the command signs it. `TestReplacementStartsAfterItsNewVotersHaveRestarted` was expected to fail, and `TestReplacementNeedsALaunchAfterItsNewVotersWereRestored` covers copies. `TestInterruptedElectionOfANewCommitteeNeedsNotEveryNewVoter` has the expected failure for what remains.
