Superseded by [chain-records](chain-records.md) for the tentative records and their replication and [retry-keys](retry-keys.md) for the matching.

# Publishing a retry once

## Problem

A retry got a second certified copy in four ways: after a power loss between a certificate and the ledger's fsync (5 of 62 crash points), at a standby, behind an abandoned round of its namespace,
and when an abandoned round was certified later. `list` also showed a submission of which only the last round was certified.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Search the rounds' indexes | They have neither idempotency keys nor deliveries, so a customer could not publish the same bytes twice. |
| Certify the earlier term's rounds again, as Raft commits them | Exact whenever the data is readable, but voters would have to sign for lower terms. |
| Record a tentative acknowledgement at the signing, replicate it, and query the certificates in the next term | One more fsync per round in which a submission ends. The certificate's push waits for it, and the release does not. |

A recovered certificate is pushed again before the reply, so promise 6 holds for it.

`TestRetryIsPublishedOnceAfterAKillAtAnyTime` kills the publisher and a member every 20 ms from the release to the reply, with a restart and with a failover. Each run has one certified copy.

## Order

At first a certified submission overtook a predecessor whose round was given up, or whose term ended.

| Option | Verdict |
|---|---|
| Publish the successor again | Lists it twice. `list` cannot drop the first copy, because the abandoned round's index may be unreadable. |
| Delay only the successor's last byte | Rejected on paper: its other bytes then delay the next submission in turn. |
| Start no submission while an earlier round with its namespace's data is uncertified | Chosen. One that has started shares its predecessors' uncertified round, so it continues. |

This costs throughput if a certificate arrives after the next round is sealed. Rounds for 4 MB of one namespace, in the publisher's test harness (virtual time, 1 s, 2 rows, `sha256`):

| Certificate after | 20 KB submissions, before and after | 400 KB submissions |
|---|---|---|
| 0.3 or 0.8 s | 16, 16 | 16, 16 |
| 1.2 s | 16, 46 | 16, 29 |
| 2.5 s | 30, 109 | 30, 56 |

With 8 processes on loopback (`sha256`, 1 s, host load 35 to 50 on 32 cores), 400 submissions of 20 KB from 50 clients took 8.1 s in each of three alternating runs of both versions.

## What remains

- A publisher that gets the record from neither its disk nor another publisher cannot tell a retry from a new submission.
- A certificate that only unreachable nodes have counts as absent after 4 s. Waiting for them would let one dead member block a namespace.
- While a holder is down, `list` shows a readable round without a certificate, and then the certified copy. The second option would remove that.
