# The directory at 50,000 members

This replaces the single directory file of [directory-reconciliation](directory-reconciliation.md), and the check of every member in [whole-window-audit](whole-window-audit.md) for large networks.

## How it was measured

[`runs/_synthetic-members`](../runs/_synthetic-members) has the harness. It answers for 50,000 identities over real QUIC on loopback, and a tenth of them are down. The host was shared, with a load of 50 to 150 on 32 cores, so steps are given in thread CPU time. Their wall time was often twice that or more.

- `member.sh` adds the identities to a `devnet` of a publisher, a hub and three members, with 48 KZG rows a round and 50,000 address changes a day. The binary logs long steps, and its tally is forced to seal, because the identities attest nothing. They also serve no chunk, so the members keep dialing others. Each run lasts 6 to 7 minutes and ends with a restart.
- `client.sh` runs the real commands against mock nodes with eight SHA-256 rounds, through an emulated link of 25 Mbit/s with a round trip of 60 ms.

"Before" is 81680549. "After" includes other changes of the same hours, above all the new tree planner.

| | Before | After | Target |
|---|---|---|---|
| A member's resident memory, usual | 115 to 133 MB (one run) | 110 to 120 MB (two runs) | 120 |
| Its peak | 187 MB | 132 and 141 MB, **missed** | 120 |
| Its longest step | 327 ms; 105 steps over 20 ms | 11, 22 and 24 ms at the three members of the last run, with 2 steps over 20 ms; 46 ms in the run before. **Missed** | 20 |
| Directory writes a day | 6.2 GB: 17.9 MB measured, 346 times | 42 MB in 346 writes | 100 |
| Membership data of `sample` and `list` | 11.0 MB; 10.4 to 11.9 s | 0.35 MB; 1.3 to 1.9 s | 1 MB |
| That of a successful `fetch` | 31 kB | 31 kB | 1 MB |
| `audit` | Stopped after 180 s and 17,476 members, without the emulated link | 78, 79 and 87 s; 107 s once on overloaded cores without that link | 120 s |

The 42 MB are from `BenchmarkDailyAddressChanges`, seven days in virtual time: 21 MB of values, of which the store writes two copies. They leave out the file system's metadata.

The memory peaks came whenever the member had heard about 500 members within 90 s, instead of 200 to 300. A run on overloaded cores reached 152 MB with 650. Records still take about 20 MB, and their indexes and the registry about 12 MB. The remaining long steps are timers. A profile shows mostly the overlay's maintenance in them, but no single step was traced.

## The disk

| Option | Result |
|---|---|
| Shards by node ID, and one file of recent changes | Calculated: 145 changes a write touch most shards, and a recent file of 1,000 records costs 138 MB a day. |
| An append log with compaction | Not built. It needs a new store operation, recovery of a torn append, and a compaction that holds 30 MB. |
| Segments that any record may be in | Chosen. Records have a total order, so loading needs no sequence numbers. A write replaces the emptiest segment atomically, so there is no torn append. The old file is segment 0 and needs no migration. |

A first plan wrote several segments in one job. A failed write and then a crash could have removed a record between two of them, so each job writes one.
A fixed threshold of 256 records for reusing a segment would, by calculation, cost 250 MB a day at 6,000 members. It now follows the record count.

## The event loop

- A change copies only the lists that it touches. Batches of 1,024 on the loop still took 27 ms, so a job now indexes over 256.
- A tally in one pass over registry and directory still took 13 ms. It now starts from the lengths of the directory's lists, and reads only members above the minimum.
- Coverage reports, which took 50 to 100 ms, are built off the loop from a snapshot. The choice of a probe took 8 ms, and now reads only the members that are down.
- Sorting all members for the record check's sample and for the rebuilders became a selection of the lowest.
- A wrong guess: immutable directories seemed to cost only their lists. Three components kept an old one indefinitely, and with it every replaced record.

The gains of these changes were not measured one by one.

## The client

A successful `fetch` already needed only hints. The directory was for everything that asks random members, and for every failure.

| Option | Result |
|---|---|
| One column's custodians with proofs | A proof that none is missing needs every node ID, 2 MB, since custody follows from the ID and from the member's own offer. |
| Buckets by ID prefix | Members choose their IDs, so a few crowded buckets could dominate a sample. |
| Pages of 16 members by position, drawn by the client | Chosen. One member from each of 31 pages is a uniform draw. A flat list of page digests takes 100 kB. A Merkle tree would save about 80 kB. |

A sample proves nothing absent, so each search that fails in it is repeated in the whole directory. That keeps the earlier guarantees, and their cost: while the publisher is down and the newest round is undecided, a search for the checkpoint downloads 11 MB and asks all holders of that round.
The first version let any node's older, smaller registry replace a sample. The client now passes over two such nodes.

## The audit

It checks publishers, voters, up to 256 hubs and 1,024 random members. Unchecked members must not count as live, or a network with 60% down would look safe. So the sealing margin gives them the sample's share of failures.
A lost or undecided round restarts the audit with all members, which by calculation takes about half an hour at 50,000 with 10% down. The audit still downloads two whole directories, 22 MB.
