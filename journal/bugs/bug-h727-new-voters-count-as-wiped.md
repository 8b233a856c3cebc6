# H727: voters that never had a seat counted as wiped

A model tester of the operator's tools found two cases. If the publisher died just after claiming a term for a mostly new committee, or if `--replace-committee` seated mostly new voters, no publisher was elected while one of them was down.

**Cause.** A member without a stored vote cannot be told from one that has lost it. A committee that may have acted needs half of its voters intact, or the reply of all.

**Fix.** A running term readmits the new voters before it ends for their committee, while the old one can still show that they have missed nothing. In every other case a launch now gives up the silent voter ([H707](bug-h707-launch-with-a-silent-voter.md)).

**Cost.** A change of committee takes one more poll and readmission.

**What remains.** After a replacement, no old committee can vouch for the new voters, so a silent one needs `network launch`. Taking the replacement itself as the confirmation was rejected: it stays in the configuration, and would let the same voters start a second chain after a later loss of their disks. `TestReplacementStartsWhileOneNewVoterIsDown` is expected to fail. A publisher that is elected straight into a new committee and dies within that election leaves the same wait.

**Test.** `TestFailoverDuringAChangeOfCommitteeNeedsNotEveryNewVoter`.
