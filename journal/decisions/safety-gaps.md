# Gaps that the final promise check left

## Acceptance after an equivocation report

Three nodes had reported `accepted` up to 47 ms after their own equivocation report. The report was raised when the second header was
verified, while a verdict could be in its fsync. It also preceded the second header's write, so a power loss or a full disk could erase what had
been reported, and the node could accept after its restart. After a failed write, nothing stored that header again.

| Option | Result |
|---|---|
| Hide a verdict that finishes after the detection | Wrong after a restart, which finds it on disk. |
| Revoke it with a second record | A format change, and a crash between the two records shows it anyway. |
| **Delay the report** | Chosen. The store already refuses a verdict once it has two headers, so its order is the exact one. |

The report now waits until both headers are durable and both queues that write verdicts have passed it. The acceptance path is unchanged.
Evidence is still sent at once, and no verdict is begun after the detection. The cost is that a node with a full disk reports late.
The history records each report, and the checker fails an acceptance after one.

## A late `unavailable`

Backfill looked at the deadline only when an attempt had failed, and an attempt among dead or partitioned peers takes several timeouts. A hand-over after a
failed write, and each new task, also started the interval again. One timer per round now decides, for new and old rounds.
In `holdout/kzg-full-node-loss` with real processes (host CPU peak 98%), all 63 reports for the unrecoverable round then came 12.0 to 12.1 s after its release or the node's restart. Before, the longest took 18 s.

A timer for every round would call rounds unavailable that merely queue behind a long backfill, so a background download without a failure is exempt.
A restart still starts the time again: the node may have been down for all of it.

## A publisher with an old disk

The share of witnesses fell to zero over 25 intervals, so a long partition ended in a second header. No local rule can tell a stale minority in a
partition from the survivors of a mass failure, so the question was only who decides.

| Option | Result |
|---|---|
| A floor below one half | Still signs twice in a long partition of that size. |
| A marker of a clean stop | A backup has the marker too. |
| Half of the directory, for ever | Safe, but once half of the records are of departed members, every restart needs the operator. |
| **That, or most of the peers that the publisher last saw, or the operator** | Chosen |

The last peers are taken from the connections that the publisher has anyway, so they cost no traffic, and a write only when they change. An old disk has an old list. That misleads only if the
backup was taken while a minority was all that the publisher reached, that minority then missed its newest round, and the restored publisher reaches only it again.
The operator's statement is a request that names the round, not a setting, so it cannot stay in a configuration or a backup.

Two more faults turned up. The sample depended on a seed drawn at each start, so a restart loop could draw until it passed. And a publisher with an empty
disk judged by the part of the directory that it had so far: in a test with real sockets it caught up in three of three runs with one of four members up. It now waits for the directory.

What remains is a round that reached only a minority before the disk was lost. Closing that needs a majority's consent before each release, which would stop the
publisher during every mass failure.

## A wiped node that reaches nobody

Left as it is; see [slow-links.md](slow-links.md#a-wiped-node-that-reaches-nobody). One more option was considered: a copy of the count beside `identity.key`. A real
restore brings back only that key, from a backup that predates any rise, so the copy would fix the lab's wipe and nothing else.

## Late headers

A node derives the highest round that may exist from when its newest header arrived, and from that header's timestamp. Sweep seeds beyond the first 1,000 showed that the arrival can be late too.

| Case | Effect | Change |
|---|---|---|
| A header waits in the socket through a pause of 40 s (seeds 1206, 1352, 3359) | The node thought itself current, and accepted the live round after 13.7 s. With a wrong clock it called released rounds unknown. | It repeats the catch-up: 2.5 s |
| A header is 3 s late, and the clock is behind (seed 4307) | The next round was unknown after its release. | The delay is added. |
| Two headers are equally late ([the third check](../runs/third-promise-check.md)) | The second counted as punctual. | The delay carries over until the wall clock agrees. |

A node cannot tell a delayed header from a late release, so after a publisher's outage every member asks up to six peers once. That moved the p99 of such a round by at most 0.01 s (simulated, 512 members, three seeds).
A clock that is behind by just the delay still misleads. Only never calling the next round unknown would close that, and then `backfilling` would be the usual answer for a round that does not exist.
