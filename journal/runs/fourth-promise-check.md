# Fourth promise check

This is the first check of certificates, terms, the standby and configuration updates. Its author is a model that wrote none of the product before it, and then wrote the fixes below. Nobody else has reviewed those.

## Method

A recorder outside the repository, which shares no code with the lab, drove the real binary on loopback with the datagram transport. It recorded what the CLI, HTTP, alt-DA and
the Go client sent and received, and verified each column with its own Merkle code or `go-eth-kzg`. A separate pass checked the record against the six promises and against `list`.

Seven scenarios ran 13 nodes under load: two publishers, a full-custody node and ten members with 48 columns, mostly with `sha256` and 1 s rounds. They killed, paused, partitioned, wiped and restored
publishers and five of the eleven voters, often at an acknowledgement, and filled and corrupted disks, shifted clocks by up to 19 days, copied the publisher and rotated keys, also under `gossipsub`.
Eleven smaller ones each reproduce an earlier fault, or a suspicion from reading the election, certification, retention, reader and update code. The host had 32 cores and a load of 100 to 370.

| Run | Code | Passed | Acknowledgements | Column reads | Fetches | Certificates | Lists |
|---|---|---|---|---|---|---|---|
| Seed 1 | 4af177e | 11 of 18 | 757 | 87,102 | 6,059 | 1,907 | 205 |
| Seed 1 | Findings 1 to 12 fixed | 15 of 18 | 893 | 83,915 | 5,545 | 1,949 | 191 |
| Seed 1, those three | All fixed | 3 of 3 | 202 | 15,366 | 640 | 295 | 25 |
| Seed 2 | The same | 18 of 18 | 863 | 71,823 | 4,149 | 1,568 | 154 |

No run had a wrong byte, an equivocation, a shrunken advertisement, or an acknowledged reference that was called unknown. Two rules of the checker were wrong in the first run and were corrected:
a verdict outlives a corrupted column, as documented, and alt-DA's 503 `unavailable` is retryable. A sweep of 60 new seeds after finding 12 had no violation.

## Findings

Each has a test in the repository. Those of 1 to 11, 13 and 14 were run without their fixes, and failed.

| | Fault | Found by | Fix |
|---|---|---|---|
| 1 | **A key rotation made acknowledged data unreadable for good.** It counted a wiped voter among the half that names the last round. | Reading, then a run | It counts intact voters. |
| 2 | `--replace-committee` on a live committee superseded the rounds acknowledged during the command. | Reading | It suspends publishing first. |
| 3 | One rolled-back voter superseded acknowledged rounds if the informed voters answered 1 s later. | Known; a run | A restarted quorum waits 2 s for the others. |
| 4 | Two wiped voters readmitted each other into a replaced term. | Known | The election's count applies. |
| 5 | One wiped voter's earlier receipt completed a certificate after it had helped to elect the next publisher. | Reading | It may grant only after the intact voters have. |
| 6 | A reader asked 16 of a certificate's holders, of which only 8 have it at the reply. With hundreds of holders it would say `not_certified`. | Reading | It asks all before it denies. |
| 7 | `list` skipped a round on the word of half of the holders. | Known | All must deny it, or its index must be unreadable too. |
| 8 | A revoked key could forge an old round for a client, or a later part of a real reference for a range read. | Known in part | A header needs a certificate or a proven descendant. |
| 9 | A forged round number stopped all repair. | Known; a run | The floor ignores headers, and numbers above 2^63-1 are refused. |
| 10 | After such a number, three members could solicit requests and raise a node's floor. | Reading | Solicited replies do not count. |
| 11 | A rotation that was killed before its last send could not be repeated, and publishing stayed suspended. A run without flags silently kept the leaked key. Both keys could not be rotated over a thief's registry. | A run; reading | Unsent updates go first, the command warns, and the suspension keeps the network's registry. |
| 12 | Nodes with clocks 19 days behind could not connect to the others. | A run | The transport's certificates had meanwhile become valid at any time. |
| 13 | At 100 or 200 ms, a slow round was given up after 32 empty ones and published again and again. That filled a member's 60 MB disk. | A run | Also wait 30 s. |
| 14 | After 9, a wiped member scanned millions of empty numbers before the real ones. | A run | It scans from both ends. |
| 15 | A wiped publisher answered valid tokens with 401 until the standby's table arrived. | A run | 503, for at most a minute. |

The fix of 4 costs liveness: if fewer than half of the voters answer from intact disks and one is down, acknowledgements wait for it or for `--replace-committee`.
`TestWipedVotersRejoinARunningTerm` demanded progress in that state, which no publisher can tell from the fault. It now covers the two safe cases, and a new test has its old faults.

## What no design removes

`docs/promises.md` states these as assumptions.

- **Rollback, and a wiped quorum behind a partition.** They look like a restart and a first start with the other voters dead. Refusing both needs every voter after each power loss, or the registry key online at the first start.
- **A forged number with a fast clock.** Both of the node's measures of time are then wrong. Counting stored rounds does not help, because the key can sign a window of empty ones.
- **A thief of the registry key who signs first.** A second key only moves the question.
- **Acceptance in the publisher's partition,** unless acceptance waits for certificates and so stops without a quorum.

One is a choice. Listing every readable round of the chain would free `list` from the holders' word, but a retry after an outage would then always be listed twice, once without a certificate.

## Earlier faults and gaps

Twelve of the 14 faults of 0246dc9 were tried with real processes, and none recurred. The slow clock, the stalling full-custody member (4 s after the reveal, before 58 to 87 s) and the starved round ran only in the simulator.

| Gap that had been dropped from the docs | Simulated | Result |
|---|---|---|
| `uplink_mbit` of 25 on a link of 5 Mbit/s | 128 readers | None was disconnected. |
| Gathering behind withheld rounds | 4,000 of them | 2.3 s |
| Slow reads at 0.5 Mbit/s | `combined-faults --scale 48`, 3,293 answers | **Still there.** Up to 7.9 s after a restart, and two timeouts, 3 and 11 s after one. It is in the docs again. |

## Open, and not covered

- Three members with a revoked key can give a backfilling member a forged old header, if it happens to ask all three for that round. Clients refuse it.
- In finding 13, backfill on loopback ran at about 1 Mbit/s by the nodes' own estimate, probably because a saturated host never measures its link.
- Not covered: real power loss, hostile members and publishers on real processes, more than 13 nodes, shaped links, NAT, expiry, the default interval, and the failover's deadline, which this host could not time.

## Repeated after the last fixes

The author of this section is another model that wrote none of the product. It ran the same recorder, unchanged, with new seeds. No run was repeated.

| Code | Seed | Host load | Passed | Acknowledgements | Column reads | Fetches | Certificates | Lists |
|---|---|---|---|---|---|---|---|---|
| 7284414 | 7301 | 70 at the start | 18 of 18 | 786 | 66,318 | 3,674 | 1,331 | 133 |
| 79cf630 | 8011 | 2 at the start | 18 of 18 | 814 | 65,140 | 3,234 | 1,246 | 127 |

The recorder has no general rule for duplicates, and each of its clients awaits one submission before the next. So it passed despite these faults of 7284414. None loses data.

| Fault | Found by | Result |
|---|---|---|
| A certified submission overtook one of its namespace whose round was abandoned, or whose term ended. After a change of term neither client saw an error. | Reading, then a test | Fixed in 84eab30 |
| A list that began inside a submission of several rounds showed its abandoned copy. | The same | Fixed in a9a5541 |
| While a holder was down, `list` showed that copy even if it was unreadable. | The same | Fixed in a9a5541 |
| Another publisher's retry record that named round 0 kept a submission from being acknowledged. | A new fuzz target | Fixed in 075cc1b |
| Publishers that were restored from backups published 4 acknowledged submissions again from their queue, without any retry. | Counting digests in the recorded lists | **Open,** and documented |
| 40 submissions were listed twice, the unacknowledged copy first, in lists that ran during a fault or after members were killed. | The same | **Open.** It is the documented price of a holder that is down. |

At 79cf630, 14 submissions were listed twice: 11 while holders were down, and 3 because a running copy of the publisher took a term and published its copy of the queue.
**Sweep seeds 31085 and 32018 still fail promise 5** there: [accepted rounds without a certificate are lost](sweep-findings-publishing.md).

All 42 fuzz targets passed 10 s each at 7284414. `FuzzMachine` and `FuzzArbitraryMessages` spent that on their corpus, and then passed 90 s.
Relay packets, the addresses of records, probe timings and the handling of retry records had no target, and now have one each.

Neither run covers real power loss, hostile nodes, more than 13 nodes, shaped links, NAT, expiry, the default interval, the secrecy of samples, or the order of concurrent submissions.
