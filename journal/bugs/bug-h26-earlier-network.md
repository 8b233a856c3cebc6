# H26: publishers released nothing after meeting an earlier network

**Found in** [two runs on machines](../runs/machine-runs.md) that reused a seed, and so the keys of a network that was still running.

**Cause.** It is inferred, since those runs were not repeated. To the new publisher, the other network's headers were its own chain. It then needs the consent of that chain's committee.
If the registries differ, no node knows that committee. If they are equal, all its voters have lost their votes, and each must answer. Both waits are what keeps a wiped network from starting [a second chain](bug-l2-wiped-quorum-second-chain.md).

**Fix.** The waits stay. The publisher now [learns the committee from a proof](bug-h12-forgotten-committee.md), and `status` names each wait and its remedy. The lab's manual asks for another seed in consecutive runs. `network create` draws new keys, so only the lab can get here.

**Tests.** `TestPublisherReportsARoundOfAnUnknownCommittee` and `TestRestoredNetworkNeedsAConfirmationWithTheNewestRegistry` show the two waits.
