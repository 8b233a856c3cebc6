# Backfill of a full window, and hard disks

This extends [backfill](backfill.md). It supersedes the first search for old seals and certificates in [backfill-completeness](backfill-completeness.md), whose rules for giving up still apply.

## The problem

With 129,600 retained rounds, a new member used an eighth of its link. It fetched certificates four at a time, each with its own request and fsync, and `status` showed "1 column missing" for twelve minutes. A read of a random old round reloaded a segment's index. Nobody had run a hard disk.

## How it was measured

`colonnade-lab generate` wrote the chains, and `colonnade-lab join` ran one real process with default settings at 25 Mbit/s and a round trip of 60 ms. All other nodes ran in the lab's process. **Steady** leaves out the first 10 s, of which the first link measurement takes 4 to 6. A real window takes hours, so the steady rate is the one that matters.
Every figure is from one run, and old and new were not alternated. The 32-core host had a load of 55 to 350 throughout, and other work shared the cores, so waits are upper bounds. The shares count stored columns and metadata replies, with packet headers.

The limits: a small chain is 300 to 360 MB, or 100 to 120 s. Its signatures take about 60 core-seconds. A full round is 0.8 MB for a member, and 12.9 MB for a full-custody node.

## Seals and certificates

| Option | Result |
|---|---|
| More concurrent searches | Rejected on paper. Each keeps a timer and a commit, and none is paced with the columns. |
| Seals and certificates inside `HeadersReply` | Rejected on paper. Certificates have other sources than headers, and a store that has the headers would need a second path. |
| Move both searches into backfill | Rejected. They also serve new rounds, superseded rounds and the publisher's sealing, and their rules for "does not exist" have been attacked often. |
| Backfill's inventory records what old rounds lack, and fetches it in batches. What the sources lack passes to the searches. | Chosen. |

A batch is a `fetch.Query`, so it shares the pacer, the hedging and the pause for new rounds with the columns. The certificates of a batch have one residue modulo 128, and so the same holders. A batch that nobody answers is repeated instead of delegated, since an outage would otherwise hand the whole window to the slow searches.

Rounds more than 8 below the chain's newest are old. Backfill and the searches must agree on that although the height moves. The searches fix the boundary when their scan starts, and backfill's scan comes later, so a round can be taken by both and never by neither.

Two mistakes fetched certificates that the node need not keep, and the comparison in `join` found both. A node without a registry took its tiny directory for a complete one. And the retainer's first scan kept the boundary of an empty store.

## Each change's gain

The first two rows are real processes with 16 members and 129,600 small rounds. The others are simulated, with 20,000 to 30,000.

| Change | Result |
|---|---|
| Before | Incomplete after 1,034 s, when I stopped it. The columns took 115 s. |
| Batches, and paced header requests | Complete after 142 s, and 170 s with other keys and more certificates. |
| Replies of 3 to 5 ms instead of 20 ms | No gain with 16 members. Kept, since a header reply of full rounds was a burst of 53 ms. I did not measure it alone with more members. |
| The queue monitor allows for the largest recent message | No gain, and 60 drops instead of 12 in `TestBackfillSlowsWhileTheRoutersQueueGrows`. Removed. |
| The spare share is reset when the downlink becomes known | It had grown to 1.9 on the guessed rate, and the node began at 45 to 51 Mbit/s. Now at 25. |

My wrong guess: I blamed the message sizes for a rate of 18 Mbit/s. The cause was the network. Among 16 members a wiped one is the only custodian of its columns, so they all come from the publisher. One connection gave 17 Mbit/s with full rounds too, and 48 members gave 21 to 23 with the same code. **A member with a single source still gets only 73%.** I suspect that connection's congestion window, and did not confirm it.

## Results

| Real processes, 32 members | Whole | Steady | Live waits, 48 rows |
|---|---|---|---|
| 64,800 small rounds | 82% | 92% | Empty rounds |
| The same on a hard disk, with 20 reads a second | 79% | 88% | 0.72 to 0.86 s |
| 150 `kzg` rounds of 48 rows | 82% | 93% | 0.73 to 0.89 s |
| The same on a hard disk, with 20 reads a second | 83% | 93% | 0.71 to 0.90 s |
| A rise from 8 to 16 columns on a hard disk, with 30 reads a second | 81% | 90% | 1.16 to 1.35 s, for 24 columns instead of 16 |
| Killed every 20 s, two runs | 77%, 78% | 87%, 84% | 0.82 to 2.26 s |
| No backfill; readers saturate a hard disk | | | 0.79 to 0.97 s |
| No backfill, no readers and no hard disk | | | 0.67 to 1.35 s, which is the host's noise |

The killed node downloaded 1.2% more than it stored, which is what was in flight and the samples of missed rounds. A complete node downloaded no column after a restart. Its scan of 64,800 rounds took 8.8 s on a hard disk.

A full-custody node at 1 Gbit/s reached a steady 377, 477, 544, 548 and 612 Mbit/s, and about 600 in a run before that figure existed. It used 1.5 to 1.8 cores, with IFMA. In the best run its threads waited for a core twice as long as they ran. Simulated, it gets 760 Mbit/s from 32 members and the publisher, 930 from 128, and 890 on a hard disk.

On an idle 32-vCPU AMD EPYC, six runs of `join --node full-0 --mbit 1000 --cores 6` (three each at b900d387 and b4de9ab5) reached **610 to 625 Mbit/s over the whole backfill, and a steady 714 to 734**. The chain had 300 `kzg` rounds of 48 rows and 32 members, on a memory file system. The node used about five cores, and its live waits were 0.44 to 0.54 s, with one of 0.89.

| Simulated, scale 1, `kzg` | Others' p99 | Joiners' p99 |
|---|---|---|
| `mass-join`, 50 of 1,000; without the join | 0.710; 0.699 | 1.00 |
| `mass-join`, 300 of 6,000 with 130 preloaded rounds: the round before; the worst one after | 0.703; 0.720 | 0.88 |
| `hard-disks`, 1,000: members with one; without | 0.773; 0.709 | 0.97 |

The run with 6,000 members took 29 GB. The preloaded rounds of scenarios are of term 0, so these joiners fetch no seal or certificate.

## One seek for an old round

| Option | Result |
|---|---|
| Rely on the page cache for the indexes | Rejected. They take 66 MB, and each miss also costs 2 ms of CPU time. |
| Keep all catalogs | Rejected on paper, at about 55 MB. |
| A smaller index on disk | Rejected. It is still a seek, and a new format. |
| Pack idle catalogs in memory | Chosen. No file changes. |

With 129,600 rounds, a member's live heap grew from 7 to 17 MB, and its resident size from 57 to 86 MB. The peak during the scan at the start is 104 to 112 MB with or without packing, which is **above the target of 100**. Unpacking checks the log's size, so a scan still finds a lost file.

## Reads ahead of a new round's fsyncs

A new round needs three or more fsyncs in sequence, and each waits for every running read. With 300 offered reads a second, the wait was 0.99 to 1.63 s. Peers now get one read at a time during a round, and the API always two. Afterwards, 200 a second gave 0.79 to 0.97 s. The cores were less busy by then, so that gain is not isolated.

After each start, the check of stored parents read 64 headers a second, which on a hard disk is two thirds of all seeks for half an hour. It now pauses nine times as long as it reads. I found that by reading, and did not measure it.

## A false alarm of the checker

Of 90 sweep seeds, 981061 reported `expired` for a retained round. The chain's round 5 was released at 17.9 s and pruned after 70 s, with a window of 48 s. A paused publisher had resumed and released its own round 5 at 29.6 s, which nobody accepted, and the checker took that as the start of the number's window. Such a round now expires with its number, as `docs/custody.md` says. The same recorded history went from 4 violations to none.
