# L4: a round was sealed against a directory that lacked most custodians

**Found by** a model that read the journal; a model tester showed it on real processes, after a restore of every reachable node.

**Cause.** The publisher compared its record count with the median of its peers' last summaries. Those could be of any age, came from any connected members, and did not show a custody increase.

**Fix.** Each `Receipt` message carries the voter's registry version, and the sum of the custody counts in its directory. The quorum that a seal needs thus describes its directories after the release.
A voter with a newer registry does not count. Each column that the quorum knows beyond the publisher's sum counts as a further custodian of every column, which has not signed.
The publisher asks such voters again, since they may only have missed a removal, and `not_acknowledging` names the wait.

If every reachable voter is restored, none knows more than the publisher. The election then waits for the operator (`bug-l2-wiped-quorum-second-chain.md`), which is the reproducer's case.

**Rejected, by reasoning.** Equal digests are rare in a large network, because link rates change all the time. Polling the voters adds a round trip. Counting registered members without a record would stop all seals after a bulk registration.

**Limit.** A sum does not show a missing increase if the publisher knows an equally large one that most voters lack. [L726](bug-l726-rises-cancel-in-sums.md) has therefore replaced the sums. A voter of 81e0f60 reports nothing, and counts as knowing no more.

**Cost.** A receipt grows by about 6 bytes. A seal waits while most voters know a change that the publisher lacks, unless the attestations outweigh it.

**Tests.** `TestPublisherSealsNothingWhileVotersKnowCustodiansThatItMisses` failed without the fix. `TestFalseDirectoryReportsOfAMinorityDelayNoSeal` and `TestVotersThatReportedMoreCustodiansAreAskedAgain` cover liveness.
The checker had excused every join and increase. It now counts those that had the liveness limit to spread.

On a busy machine the reproducer later lost a round in one run. `registry send` had just added the absent members, and `network launch` showed and confirmed the list of silent voters from before that, which was empty. A pending launch now carries its registry version, and is neither shown nor confirmed under another (`TestPendingLaunchOfAnOlderRegistryIsNeitherShownNorConfirmed`).

The reproducer waited for the unsafe election. It now also accepts a pending launch without an accepted round, then ends the partition, confirms the launch, and applies its original check to the first acknowledgement.
