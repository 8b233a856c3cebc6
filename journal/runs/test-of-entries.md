# Test of the queue, batches and the gateway

A model that had not written the code read it against promise 6 and the manual, and then tried faults. Real processes ran on loopback with `sha256`, on 11 cores that other work shared.

## What was checked

- Each acknowledged entry is listed once, with its bytes. A batch keeps its order, and a request follows those that were acknowledged before it began.
- A retry gets the same references, also a concurrent one. The same key with fewer lines or other data is refused.
- Pages and events at any replica give the list of `colonnade list`, without a gap or a duplicate. An empty page follows every earlier acknowledgement.
- Certificates verify, and stored queues and keys survive an upgrade.

## Finds

| Bug | Shown with | State |
|---|---|---|
| [W220](../bugs/bug-w220-cursor-beyond-a-shortened-chain.md) | Real processes, before and after the fix | closed |
| [W221](../bugs/bug-w221-id-of-a-truncated-event.md), [W222](../bugs/bug-w222-cursor-after-an-expired-entry.md), [P220](../bugs/bug-p220-stuck-pages-block-the-history.md) | Mock sources | closed |
| [W223](../bugs/bug-w223-waiting-retry-loses-its-keys.md), [W224](../bugs/bug-w224-batch-takes-entries-of-an-earlier-copy.md) | The publisher in virtual time | closed |
| [S220](../bugs/bug-s220-alt-da-behind-a-proxy.md) | Real processes | open |

All came from reading the code, and none from random faults.

## What held

The first three runs had a publisher, a standby, one full-custody node, 10 members, two gateways and rounds of two rows every second. Ten clients sent single entries and batches that span rounds, while two subscribers and a reader of pages changed between gateways and members.

| Run | Faults | Result |
|---|---|---|
| Before the fixes | 40 in turn. The leader was killed, paused, cut off, wiped or restored, its logs were truncated or had a bit flipped, or its writes and syncs failed. Gateways were killed and paused, and six members killed. | 1,603 requests with 152,765 entries, no violation |
| After the fixes | 35 of the same kinds, with another seed | 1,436 requests with 128,022 entries, no violation |
| After the fixes | 13: a full tmpfs at the leader, also across a restart, and at both publishers. A member that served pages was wiped, restored or cut off. | 857 requests with 75,790 entries, no violation |
| Expiry | Six readers of pages with data, in a window of 30 s | 260 lists without a gap, of which 37 ended with `expired` |
| Large requests | The leader was killed, and paused, after 34 of 36 MB. A batch of 100,000 entries. | Each was listed once. The last entry's certificate had 10 kB. |
| Upgrades from 0c6ec55, 81e0f60, a6211bf and 681190e4 | All nodes were killed with 12 to 14 of 70 requests unanswered. Every key was retried, for the three releases also in a run with a failover. | Each keyed request was listed once, with its first reference. Old documents verified; that of 0c6ec55 lacks the index, as before. |
| 2,040 seeds in virtual time, after the fixes | Given-up rounds with pipelining, ended terms, restores, damaged queue files, and read and write errors | No violation |

Certificates of version 3 and the compact index were only read, and no flaw was found. A hostile publisher can sign an index with one malformed record: `list` then names the round as lost, while the certificates of its other records verify.

Not run: a round that is given up within a term on real processes, an hour of real time, `kzg`, and a queue of 0246dc9.

## Review of changed tests

| Change | Finding |
|---|---|
| The queue's power-loss, upgrade, ledger and limit tests | As strict or stricter. |
| `TestUndeletedQueueFileIsNotPublishedAgain` | It covered only the log. It now covers data files too, and passes. |
| The slow-sync tests | Weaker, as stated: one slow sync of the log delays every namespace. No promise needs that isolation, and the upload still fails in bounded time. |
| The full-disk test's wait for `queued_count` | Same fault and assertions. |
| The gateway's moved tests, and its reproducer's direct `put` | As strict. |
| The floor's backfill, upgrade and receipt tests | As strict. The added `graceRounds` follow from the later expiry of a gap. |
| `checkPruning` | Weaker for stores of 0.4.0 and earlier: only the simulator now shows that they expire. Early pruning is still checked. |
