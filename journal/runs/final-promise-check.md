# Final promise check

The first check ended at 2f1ce01. [The second](#second-check-at-73054ff) covers the changes after b354381, and was [repeated at d9afb15](#repeated-at-d9afb15).

## Method

The author of this check wrote none of the product. The promises were listed from the specification, the README and `docs/`, and
the scenarios in `scenarios/holdout/` were written with new seeds before any of the node's code was read. The last two in the table
were added after the first results. No scenario was changed after its first run.

    colonnade-lab run scenarios/holdout/NAME.toml --history NAME.jsonl
    colonnade-lab check NAME.jsonl

All runs used real processes on one shared 32-core host, with 25 Mbit/s members at scale 8 (6 rows), `forest`, and a 12 s interval.
Two scripts, which are not in the repository, added to the checker: queries over each history, and an HTTP client that recorded
event streams and about 1,000 to 1,500 sets of API requests in each run except `missed-equivocation`.

| Scenario | Members, scheme | Commit | Reads | Recoveries, all correct | Host CPU peak | Violations |
|---|---|---|---|---|---|---|
| `partitions-and-publisher` | 64, `sha256` | 8c19f5e | 49,687 | 35 | 88% | **9** |
| | | d5a4898 | 49,684 | 35 | 95% | 0 |
| | | 48941fd | 49,678 | 35 | 84% | 0 |
| `kzg-full-node-loss` | 48, `kzg` | 8c19f5e | 34,353 | 35 | 94% | 0 |
| | | 48941fd | 34,341 | 35 | 83% | 0 |
| `repeated-disk-faults` | 56, `sha256` | 8c19f5e | 43,782 | 32 | 74% | 0 |
| | | 2f1ce01 | 43,780 | 32 | 73% | 0 |
| `missed-equivocation` | 32, `sha256` | e3516c4 | 10,345 | 2 | 55% | **6** |
| | | d5a4898 | 10,345 | 2 | 49% | 0 |
| `old-disks-short-window` | 64, `sha256` | d5a4898 | 37,885 | 30 | 62% | 0 |
| | | 2f1ce01 | 37,868 | 30 | 72% | 0 |

## The violation

Fourteen members were partitioned between the two headers of a round. After the partition they accepted the first variant, and
answered `unknown_round` for their advertised columns of the second for up to 16 s, which breaks promise 3. It ended only because
a member with a wiped disk found the pair again. In `missed-equivocation`, which has no such member, four partitioned and two
restarted members still did so when the run ended, 42 s after their return.

Evidence was sent once, to the members connected at that time. The chain continued from the first variant, so no search for a parent began.
Since b2e0884, nodes announce equivocated rounds periodically. In both scenarios, unchanged, the last `unknown_round` for the missed variant then came within 1 s of the return.

## Promises

"Held" refers to the last run of each scenario.

| Promise | Evidence | Result |
|---|---|---|
| 1: accepts only with custody and 8 samples | Checker. Nobody accepted the `kzg` round with 63 columns. | Held |
| 1: the verdict survives power loss; a full disk gives no acceptance | Checker, and a query for `accepted` followed by another status | Held |
| 1: the draw is fixed | Checker and query. After a rise in custody and an old disk, a sample that had become a custody column was replaced by another. All 8 original samples were still required. | Held, with that exception |
| 1: `unavailable` is not final, and `pending` ends | Checker; rounds revealed after 20 and 26 s were accepted | Held |
| 2: served columns match, and variants are not mixed | Every successful read against an independent encoding, also after bit flips | Held |
| 3: the set survives and is held for a window | Checker, across wiped and old disks, new addresses and a lower configured count | Held |
| 3: the column or `backfilling` | Checker. Every timeout or failed connection overlapped a stop, pause or partition of that node. | Broken, fixed in b2e0884 |
| 3: `backfilling` ends; a restart repeats no download | Checker. At the end no node lacked a column, except in the run with a round that was never recoverable. | Held |
| 4: rebuilding within two rounds | Checker. With 64 columns sent to one full-custody node, the undisturbed members accepted within 3 s. | Held |
| 5: recovery by a new client | Also without the publisher, the full-custody nodes, and as many members as leave half of each column's custodians | Held |
| 5: a wrong clock prunes nothing early | Windows of 6 and 10 rounds; members off by up to 2,000 h and the publisher by 900 h | Held |
| Only proven misbehavior is banned | Only `corrupt` members were banned, never `stall` or honest ones | Held |
| API: 400, 401, 403, `Retry-After`, `/healthz`, equal headers, parent hashes | HTTP client | Held |
| API: `missing_column_count` 0 means complete | HTTP client, two columns of the newest round | Held |
| A round is `unavailable` after one interval of trying | At 8c19f5e, 13 nodes stayed `pending` on the unrecoverable round for over 24 s, one for 94 s. At 48941fd the longest was 18 s. | Approximately true |
| A node that has seen two headers accepts neither | At 8c19f5e, three nodes reported `accepted` up to 47 ms after their own equivocation report, probably from a write in progress. Not seen in later runs, and not changed. | Not exact |

A node that was unreachable still answers `unknown_round` for a variant that it has not heard of. The checker allows that for one round after its return.

## Promises that none of these histories checked

- That a sample was really verified, is unpredictable, is not replaced before the verdict, and is not disclosed before the header.
- Chunks between nodes, except through the absence of bans; reads of single rows; swapped files; a failed fsync other than by a full disk.
- That backfill ends without requests, since the probes keep asking.
- Throttling, connection limits, reserved capacity for members, and memory bounds.
- Rebuilding of an old round, and the exact time of the 64th column.
- The real 18 days, a single live bootstrap node, and the sampling probabilities beyond "no acceptance".
- The publisher's queue, `POST /v1/data`, a publisher with an old disk, and the `publish`, `fetch` and `sample` commands. `sample` got no
  answer from a lab network, presumably because it is not behind the link emulator.
- NAT traversal, `pull`, `gossipsub`, audits, metrics, alt-DA, the scrub, every speed figure, and more than 64 members or a scale other than 8.

The lab silently drops an event whose targets another event occupies. So `old_disk` in `repeated-disk-faults`, and the power loss and
address change of partitioned members in `partitions-and-publisher`, never happened. `old-disks-short-window` covers the first.

## Review of tests that were changed after a failure

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The lab's peer client redials after an inherited dial (aaa86eb) | Yes: a dial from before a heal failed a later read. | Yes. The 10 s include the retry, and the read that began a dial reports its failure. |
| `TestFlooderSendsRequestsUntilItIsBanned` | Yes: members now ban the flooder before 1,000 requests. | Yes. The threshold is the same, and it also asserts the ban. |
| `TestRefusalFloodIsPacedAndDoesNotDelayReads` | Yes: its load is now above the documented limit (1,792 results). | Yes for pacing: it fails without the delay, and with a delay per peer only. It no longer sends 64-round requests; two of those per client also pass. |
| Simulated probes step the clock | Yes: the node's event loop does the same before a read. | Yes |
| Stored headers count as verified | Yes: pruning made a verified header look unverified. | Yes |
| Postponed releases | Yes: rounds were dropped. | Yes; more rounds are checked. |
| Later warm-up | Yes: real runs wait for readiness too. | Yes, and it removed an exemption. Disk images from before the first catch-up no longer occur. |
| Retried starts | Yes, for a disk that is both empty and full. | **Not quite.** `retryFailedStarts` excuses every `ENOSPC` and resets the joined round without checking that the disk is empty. The product fails that way only without a stored advertisement, so nothing is hidden now, but a regression would be. It has since been changed to require an empty store. |
| Verdicts found at a restart | Yes: a durable verdict was missing from the history. | Yes; it passes the same verdict check. |
| `waitForDiscovery` exempts flooders | Yes: a banned flooder may never get the directory. | Slightly weaker: it compares counts, so a flooder's record can replace an honest one. It only gates the start and the cold-start figure. |
| `keepalive/monitor_test.go` | It was a refactoring. | Equivalent |

## Second check, at 73054ff

### Method

The author is again a model that wrote none of the product. Five scenarios were written from the docs, with new seeds. Their plans were
resolved before the first run, until `skipped_events` was empty, and none was changed afterwards. The commands and the host are as
above, and the host was shared with other runs. The last two rows are older scenarios, unchanged.

| Scenario | Members, scheme, scale | Reads | Recoveries, all correct | Host CPU peak | Skipped events | Violations |
|---|---|---|---|---|---|---|
| `equivocation-races` | 48, `sha256`, 8 | 45,865 | 33 | 86% | 0 | 0 |
| `unavailable-deadlines` | 56, `sha256`, 8 | 45,397 | 33 | 94% | 0 | 0 |
| `publisher-disk-loss` | 48, `sha256`, 8 | 37,405 | 39 | 91% | 0 | 0 |
| `slow-link-outages` | 64, `sha256`, 24 | 23,148 | 13 | 97% | 0 | 0 |
| `rebuild-and-join` | 56, `kzg`, 8 | 43,360 | 34 | 93% | 0 | 0 |
| `partitions-and-publisher` | 64, `sha256`, 8 | 49,670 | 35 | 97% | The 2 named above | 0 |
| `kzg-full-node-loss` | 48, `kzg`, 8 | 34,433 | 35 | 100% | 0 | 0 |

`equivocation-races`, `publisher-disk-loss` and `slow-link-outages` also ran at 8024636, without a violation.

**The lab cannot test the publisher's witnesses.** Its publisher releases headers that were signed in advance, on schedule, even before it has caught up.
So `publisher-disk-loss` tests only serving and backfill around such a restart. For the rest, an HTTP client that is not in the repository
drove nodes that `colonnade devnet` created, with SIGKILL and SIGSTOP, four concurrent submitters and four readers, on unshaped loopback:

| Network | Faults | Acknowledged submissions, all read back | Column reads |
|---|---|---|---|
| 40 members, `sha256`, 2 s rounds | 10 kills of the publisher with 3 members each; an old and a wiped publisher disk; a mass failure; a join | 256 | 33,357 |
| 24 members, `kzg`, 4 s rounds | All at b354381, then half at 73054ff with either publisher, then all; kills of every node, 4 wipes, 8 pauses | 63 | 9,392 |

### Results

| Promise | Evidence | Result |
|---|---|---|
| 1: acceptance, a durable verdict, a fixed draw | Checker and queries. Nobody accepted the two rounds that kept 63 columns. | Held |
| 1: no acceptance after an equivocation report | 481 pairs of node and round had a report, and 161 of them an acceptance. Each came first, the closest by 12 ms. | Held |
| 1: `unavailable` after one interval | 262 of 275 log lines came 12.0 to 12.6 s after the release or restart, and none sooner. The other 13, up to 32 s, were of classes that were paused, partitioned, wiped or joining. | Held |
| 1: `unavailable` is not final | Every node accepted the four revealed rounds of `unavailable-deadlines`, the last 17 s after the reveal. | Held |
| 2: served columns match | Every successful read of the lab against an independent encoding | Held |
| 3: the column or `backfilling` | Every timeout or failed connection overlapped a fault of that node. Otherwise the slowest read took 2.0 s at 1 Mbit/s, and 4.7 s overall, 4 s after a node's second power loss in 13 s. | Held, except for a missed variant |
| 3: backfill ends without requests | A wiped devnet member that got no read until it reported 0 missing columns then served all of them. | Held |
| 4: one full-custody node rebuilds | Median acceptance after 1.0 s with 64 columns sent to it, and 3.3 s with 64 sent only to members | Held |
| 4: members rebuild | From 72 columns, the median was 7.6 s, and 14.5 s with three members paused for 10 s. | Held |
| 5: recovery | Lab recoveries. On the devnet, 40 runs of `fetch` with one bootstrap entry and 256 of `GET /v1/data`, without the publisher, the full-custody nodes and 7 members. | Held |
| A publisher with an old or wiped disk signs no number twice | It reached only 10 stale members for 30 and 10 intervals, signed nothing, reported `too_few_members`, and resumed 0.3 s after the rest had started. | Held |
| `POST /v1/publisher/resume`, and the last peers | 409 for a wrong round, and 400, 401 and 403. After the right round it published, and its next restart needed no operator. | Held |
| `publish`, `fetch`, `sample`, `too_large`, `queue_full` | At a7a063e, `publish` reported a reset connection instead of `queue_full` in 3 of 4 tries. At 73054ff it did in none of 4. | Broken, fixed in 58cf637 |
| Joining | 11 members joined in the lab. On the devnet, one joined through a single bootstrap member and `registry add`, and was complete 6 s later. | Held |
| Compatibility with b354381 | Every node of the mixed network accepted every round, without a ban. Data directories of b354381 kept their verdicts, and b354381 ran on the publisher's newer one. Both clients read from it. | Held |

A node still answers `unknown_round` for a released variant that it has not stored. That lasted up to 2.3 s after a restart or the end of a partition,
and throughout a full disk. Only a read that selects that variant by `header_hash` sees it.

### Sentences that were false at 73054ff

| Page | Sentence | Observed |
|---|---|---|
| `api.md` | "For an advertised column of a retained round the only answers are the column and `backfilling`", and `unknown_round` means "No such round or variant has been released" | The missed variant above. `custody.md` and `checker.md` describe it correctly. |
| `api.md` | `unavailable` means "A deadline passed" | An equivocated round was `unavailable` at the first probe, 6 s after its release. |
| `scenarios.md` | "A round that falls due while the publisher is down is released when it is back" | True, but it omits that the lab skips the catch-up and the witnesses. |

### Still unchecked

- The first two items of the earlier list, throttling and connection limits, the rebuilding of an old round, the real 18 days and the sampling probabilities.
- NAT traversal, `pull`, `gossipsub`, audits, alt-DA, the scrub, speed figures, more than 64 members, and links below 1 Mbit/s.
- The witness sample with more than 64 members, a power loss of the publisher's queue rather than a kill, and mixed versions on slow links.

### Review of changed tests

A mutant is a one-line defect that was put into a copy of the product.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `TestPublisherStartsAlthoughMostMembersStayDown`, replaced | Yes: it required the start that can sign a number twice. | Stricter for safety. Liveness now needs the operator or the last peers, by design. Mutants without the last peers, the round's comparison or the wait for the directory each fail a test. |
| `TestPeersSpreadTheirRedialsToFitTheTargetsLink` | Outdated: the spread was doubled on purpose. | Yes. It fails with a spread of 1 and of 3. |
| `TestResubscribingDoesNotRepeatPadding` | Outdated: it declared no downlink, which now means no padding. b354381 always declares one. | Yes. It fails if a subscription resets the padding. |
| `TestItemsArePacedAndBulkIsNotStarved` | Outdated: chunks now cost 250 more bytes. | Yes. It is still an equality, and fails without them. |
| Transport's `waitForEvent` drops probes | Yes: any delay can cause one. | It was not: a mutant that always probes passed the package. `TestNoProbeFollowsAnAcknowledgedMessage` now fails on it. |
| `waitForDiscovery` | Yes, as noted above. | Stricter: flooders' records no longer count. |
| The lab's backfill poller (5f697ab) | Yes: it missed backfills under 100 ms. | It was not: it left out a download that stored nothing. Since 73054ff it records both. |
| `TestOnlyAnswersToMembersMakeANodeBusy` | Outdated: a request must now allow a shortened answer. | Yes; the assertions are the same. |
| Utility functions in `discovery/exchange_test.go`; the checker and runner | Refactoring; additions only. | Equivalent; stricter |

## Repeated at d9afb15

b3a2a2b and d9afb15 changed the dials to cover members, download retries and stripe requests, and no existing test. Everything above was run again, unchanged.
`thin-columns-churn` is new: five columns lose all but one custodian, then both full-custody nodes die, while members lose power, pause and join.

| Scenario | Reads | Recoveries, all correct | Host CPU peak | Violations |
|---|---|---|---|---|
| `thin-columns-churn` (64 members, `sha256`, scale 12, no skipped event) | 43,198 | 21 | 99% | 0 |
| `equivocation-races` | 45,827 | 33 | 99% | 0 |
| `unavailable-deadlines` | 45,412 | 33 | 91% | 0 |
| `publisher-disk-loss` | 37,397 | 39 | 100% | 0 |
| `slow-link-outages` | 23,149 | 13 | 86% | 0 |
| `rebuild-and-join` | 43,284 | 34 | 83% | 0 |
| `partitions-and-publisher` | 49,660 | 35 | 100% | 0 |
| `kzg-full-node-loss` | 34,277 | 35 | 99% | 0 |

- Both devnet runs passed every check again, with 232 and 60 acknowledged submissions.
- All 152 acceptances of an equivocated round preceded that node's report, the closest by 4 ms. Members rebuilt as fast as before, in medians of 7.5 and 14.6 s.
- With thin columns, acceptance took 1.2 s at the median and 8.3 s at the 99th percentile. The round that members had to rebuild took 8.2 s at the median.
- The slowest read outside a fault at 1 Mbit/s took 3.8 s, at a member that had just joined.
- The first check's exception to the fixed draw occurred once. After a rise in custody and an old disk, sample 36 had become a custody column, and column 0 was drawn in addition.
  So "The draw also survives the loss of the disk" in `checker.md` holds only for an unchanged custody count.

The overload that these commits fix appeared with 6,000 members. Runs with 64 show that the commits break no promise, not that they remove it.
