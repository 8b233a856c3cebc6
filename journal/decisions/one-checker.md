# One checker, as strict as the promises

## The problem

Two sets of rules judged a simulation. The checker read the history, and the simulator read the stores. They disagreed: one tested promise 5's condition
for each column, and the other averaged over columns. Real processes got only the first set. A [review](../runs/test-reviews.md) also found four rules that demanded less than the promises.

The sweep never ran a client. It called a round recoverable if the stores had 64 columns, and nobody listed a namespace or retried at another publisher.
So it passed while an independent check with real processes found lists that retracted entries and retries that were published twice.

## Decisions

**Record more, and judge in one place.** The history now has each node's commits, samplings and seals. Both drivers build these records with `history.ConvertNotice`.
A simulation adds the arrival of a 64th column and a final inventory of every store. The simulator keeps only the rules about single steps, which would make the history too large.

**Check a seal by its evidence.** "No acceptance before a seal" would repeat the product's own gate. The checker instead counts, at the first acceptance,
the custodians that have committed each column. It does so without package `seal`, and so also covers a wrong tally or an incomplete directory.
Its counts lean in opposite directions: for safety it ignores custodians that the publisher need not know, and for liveness it counts every one that the publisher may know.
The first version took a seal's claim of reduced durability on trust, so a publisher that always claimed it would have passed. A model that wrote none of it found that.

**Carry the true payload.** Lists and new publishers decode indexes from cells. A hook that replaced the decoding was landed first, and removed: it put a seam for the lab into the product, and skipped the decoder.
The 64 data columns now hold the payload once for each round, 6.4 MB at 48 rows, and all nodes share it. The proof bytes still come from the random pool, so a cell of zeros under the wrong column fails verification.

**Run the real client as coroutines.** `testing/synctest` gives virtual time but no fixed order of goroutines, and a client's packets change the rest of a run, so seeds would no longer replay. It was not tried.

**Add the customer as a layer of the generator,** with its own random stream. The pinned seeds keep their faults, and `--no-customer` prints an earlier schedule.

**Compensate for the condition in small networks.** At 48 to 96 members a column has 3 to 6 ordinary custodians, so a few hostile members void promise 5's condition, and its rules would pass vacuously.
The final fetch must therefore also succeed whenever the inventories offer 64 columns.

## What the stricter rules found

All seeds are simulated, with 48 to 96 members at scale 8.

| Seeds | Cause | Kind |
|---|---|---|
| 50052 | A publisher whose disk was full at a release never sampled that round. It was hidden while publishers owed no verdict. It passes since such a publisher reports its seal at once; the cause was not traced further. | Product |
| 51484 | A client took its directory from a wiped leader, which had 5 records. That leader's empty reply then ended the search for a checkpoint, and a list lacked entries from 76 s before. | Product |
| 51242 | A list ended early in the second in which a wiped leader started. That is probably the same fault; its messages were not traced. | Product |
| `slow-clock` | With 16 members a round took 1.2 s, and the publisher sealed it with reduced durability after 1 s, when no member had stored a column. It now waits a third of the verdict timeout. | Product |
| 53124, 53315, 53412 | A custodian stored an accepted round late; see below. | Product |
| 53122 | After an equivocated round was committed, the next term continued from the other variant, and no later checkpoint got votes. | Product |
| 53018, 53218, 53391 | The simulated registrar stopped at the first node that asked for a new registry. That was a banned flooder, because honest nodes were busy with a round. It now visits the first three that connect, as the real command does. | Lab |
| 53216, 53322 | A node that first started under a second before the release counted as a custodian, although it had no record yet. | Lab |
| 50014, 50051, 50077 | The memory spool deleted submission 0 for another publisher's record, and then supplied zeros. Only the real digest showed that. | Lab |
| 50103, 51026, 51107, 51546, 51578 | The history has no commit for a publisher's own copy, which counts in a seal of reduced durability. | Lab |
| 51335 | Liars attested a withheld round, and a rule from before seals did not count them as signers that are down. | Lab |
| 51196 | A new rule expected an acknowledgement within four rounds. Four long submissions shared five rounds fairly. | Lab |
| 51030 | A member raised its count inside a partition, and every node that heard of it was wiped. No copy remained. | Impossible demand |
| 52039 | The five members that remained were all behind NAT, with no relay. | Impossible demand |
| 52259, 4 | A request for a pruned round counted as a repeated download, and a rise that a full disk refused counted as required. | Lab |
| 40106 | A start that failed was recorded as a start. | Lab |
| 40587 | Two nodes changed their addresses while they could reach nobody, and were blamed for failed dials. | Lab |

Component tests now sign their headers in a term that needs seals. That changed the header hashes, and showed that `TestHubThatClaimsAFastLinkLosesItsChildren` had passed by chance:
with the old headers, the slow hub had children again after round 3 or 4 in three of four seeds.

## Late custody behind withheld rounds

Promise 5's deadline used to cover only the nodes that no fault ever hit. With all live custodians covered, three of 800 seeds missed it by up to 3 s.
Each late node had hundreds of queries queued for old or withheld rounds, many of them to gather stripes for other members. Its 16 queries for the accepted round waited behind those.

| Change, each on top of the kept ones before it | 53412 | 53315 | 53124 | Kept |
|---|---|---|---|---|
| The last five rounds get a task whatever the budget | Passes | Passes | Fails | Yes |
| They share the priority of repairs | Passes; fails with the next change | Fails | Fails | No: one priority is first in, first out |
| They have a priority of their own, ahead of repairs | Passes | Passes | One late node | Yes |
| A round's gathering goes to the background once a stripe has failed | | | The same node | No: the first attempts take 4 s |
| A node's own rebuild yields to recent downloads | | | The same node | No |
| Gathering for others is urgent only for a third of the verdict timeout | | | Passes, by 0.6 s | Yes |

The first change alone passed two seeds by chance. The cause showed only in a dump of the fetch engine's queues.
`thin-columns` and `thin-columns-rebuild` have the same p99 with and without the last change: 1.472 s and 2.742 s (simulated, 256 members, scale 8, one seed).

Seed 54509, the only failure among the next 768, had the same cause one level down. Members asked a joiner for stripes of a lost round without end, and its own backfill starved.
Gathering for a round that is more than two rounds old now shares the background priority. The joiner's backfill then ended after 26 s instead of 78 s.
`holdout/thin-columns-churn` has a p99 of 9.001 s before and after.

Two of the next 960 seeds failed. In 60261, three rounds were in progress for 10 of the 12 s after a partition healed, and a custodian's paused download ended 0.35 s late.
Recent rounds now pause for at most a sixth of the interval, and it ends 2.6 s before the deadline. The p99 of `restart-churn` and `links/slow-downlinks` did not change (simulated, 128 members, scale 8, one seed).
In 60292, a rule from before seals did not count a standby's copy toward a seal of reduced durability.

## Cost

A seed took 25 core-seconds on a host with ten times more runnable threads than cores; four seeds of the previous release took 10 each while it was less busy, so these do not compare.
In a profile of three seeds, the machines' steps take 58%, and the invariants, checked every 10 to 20 ms, take 3.8%. The checker takes under 1%.
The largest single item is the overlay's maintenance, at 18%. No change to the lab would make a sweep much cheaper, so it is sharded by seed range instead.

## The last sweeps

Of 200 seeds with slow links (1,100,001 on, be5493c, with the flood exemption that was later reverted), 20 failed. The first violation of each was a read without an answer or a missed deadline.

Of 2,000 ordinary seeds (70,001 on, b4664ca), 4 failed. None is fixed, and no cause has been traced. All four schedules restore the publisher from an old disk.

| Seed | Violation | At be5493c |
|---|---|---|
| 70188 | Two members had not sampled a partly withheld round after 37.5 s, around a partition. | Fails |
| 70509 | One member never sampled round 6, although it was obtainable. The links have bursts, and members leave the registry. | Fails |
| 70816 | One member stored two columns after promise 5's deadline. | Passes |
| 71702 | Several members had not sampled round 13 after 87 s, following a partition and faults of both publishers. | Fails |

After the last fix (9891f9c), 2 of 800 seeds (80,001 on) failed. [Both were traced later](../runs/sweep-findings-safety.md).

- **80477** reports an acknowledged submission of round 18 as lost, also at be5493c. That number has a superseded variant, and all 93 members accepted the other one, which seems to hold the submission. So it may be a checker error.
- **80191:** a member that raised its count to 24 advertises 8 columns again, and answers `not_custodied`. The schedule wipes members and the publisher inside a partition soon after such a rise.

## Sweeps after those

The seeds above were traced next; see [wrong answers](../runs/sweep-findings-safety.md), [late rounds](late-rounds.md) and the [review](../runs/test-reviews.md) of the corrected rules.
80477 was an error of the lab: the round was released after the final inventory. 80191 was a fault of the product, which raised its custody while no peer could learn of it.

Each row has new seeds, except that the first repeats 200 slow-link seeds. All but the last ended at a time limit, which dropped a few unfinished seeds.

| Commit | Ordinary seeds that failed | Slow-link seeds that failed |
|---|---|---|
| 875f754 | 12 of about 4,990 | 95 of 768 |
| f8b250f | 5 of 2,442 | 237 of 2,577 |
| 3eda20d | Not run | 53 of 1,231 |
| 9778228 | 2 of 2,623 | 73 of 2,807 |
| 70b92ff | 7 of 4,503, five of them from one new fault | 51 of 2,018 |
| 9604c0d | 2 of 4,936 | 27 of 1,232 |
| a4e8a66 | **0 of 2,048**, from 900,001 | 12 of 512, from 9,000,001 |

The last range was reserved beforehand and ran once. It bounds the failure rate at about 0.15% with 95% confidence, and does not show that it is zero.

Its slow-link failures are not traced. Custody is late in 9000149, 9000181, 9000268, 9000307, 9000378, 9000387, 9000391, 9000501 and 9000508. Sampling is late in 9000251 and 9000335, and a read times out in 9000349.
The rate stayed near 2.4% through the last four rows, although each fixed traced cases. [Busy links](busy-links.md) and [congested uplinks](congested-uplinks.md) describe what remains.
