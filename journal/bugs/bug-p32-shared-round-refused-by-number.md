# P32: a stored column was `backfilling` by number after a failover

**Found by** a model's sweep at d6ef96c, in the ordinary seeds 910644 and 911510. The slow-link seeds 1910546, 1910978 and 1911201 had the same violation.

**How it showed.** A partition with a deposed publisher ended. A node answered `backfilling` to reads by number of a round that it stored, and that was part of the chain. Promise 3 allows that answer only for a missing copy.

**Cause.** It came from the fix of [W11](bug-w11-superseded-by-number.md). The node had a header of the new term, but not its parent, and no seal for the round. It could not yet know that both branches share that round. In the traced nodes of both ordinary seeds, that lasted about a second.

**Fix.** A read by number of such a round waits for the parent, over the peer protocol and over HTTP. Other requests of the same peer go ahead. The checker is unchanged, and all five seeds pass.

**Cost.** Such a read takes up to 5 s longer. Nodes and the Go client read columns by hash, so they never wait.

**Limit.** If the node has had unproven rounds for 5 s, it answers `backfilling` at once. It then has the same headers as in W11, where serving is a wrong answer, and a longer wait would become a timeout. Promise 3 prescribes that answer where proof is lacking.

**Tests.** `TestSharedRoundBelowAMissingParentIsServedByNumber` and `TestReadByNumberWaitsForAMissingParent` fail without the fix. `TestReadByNumberIsRefusedIfTheParentDoesNotArrive` checks the limit.

**The limit in a sweep.** In seed 1960963 at 2a4cf5b, both full-custody nodes had full disks when the partition ended, and stored the new term's rounds only 17 s later. Meanwhile they answered `backfilling` to four reads by number of the unsealed round that both branches share. 81e0f60, which lacks the fix of W11, has no violation in that schedule.
The search for a parent now remembers the ancestors that verified headers name, so a shared round is proven although the disk refuses those headers (`TestSharedRoundIsServedByNumberWhileAFullDiskRefusesTheParent`). That seed was not run again.

What remains is a parent that no reachable node supplies. The node then has the same headers whether or not the round is shared, and `TestSharedRoundIsServedByNumberIfTheParentArrivesLate` is the expected failure.
