# H727: voters that never had a seat counted as wiped

A model tester of the operator's tools found two cases. If the publisher died just after claiming a term for a mostly new committee, or if `--replace-committee` seated mostly new voters, no publisher was elected while one of them was down.

**Cause.** A member without a stored vote cannot be told from one that has lost it. A committee that may have acted needs half of its voters intact, or the reply of all.

**Fix.** A running term readmits the new voters before it ends for their committee, while the old one can still show that they have missed nothing.

A replacement's update lists the recovery nonces that its seats have reported to the command. A nonce lasts for one process, so a voter that still reports it has lost nothing since the update was signed, and counts as intact for that committee.
Taking the replacement itself as the confirmation was rejected: it stays in the configuration, and would let the same voters start a second chain after a later loss of their disks. The list stays there too, but names no later process.

**Cost.** A change of committee takes one more poll and readmission. A replacement's update grows by up to 21 bytes for each seat. Earlier releases ignore the key.

**What remains.** In these cases a silent voter still needs `network launch`, which `status` names ([H707](bug-h707-launch-with-a-silent-voter.md)):

- More than half of the new voters are down, or have restarted between the command and the first election. `TestReplacementStartsAfterItsNewVotersHaveRestarted` is expected to fail. Their disks then look like wiped ones.
- A publisher is elected straight into a new committee, and dies within that election.

**Tests.** `TestFailoverDuringAChangeOfCommitteeNeedsNotEveryNewVoter`, and `TestReplacementStartsWhileOneNewVoterIsDown`, which fails without the list. `TestRestoredNetworkContinuesWithoutALostVoterOnlyAfterAReplacement` checks that the command signs it.
