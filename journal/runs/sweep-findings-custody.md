# Sweep findings: custody

Each seed failed `colonnade-lab sweep --seed N --count 1` at commit 7284414. All times are simulated.

| Seed | Violation | Cause | Change | Test |
|---|---|---|---|---|
| 30609 | Promise 3: `backfilling` for a column of an accepted round | Product. A wiped member opened a round with 8 columns, recovered its advertisement of 24 0.15 s later, and still accepted with 8. | An unconfirmed advertisement pins no count in the store, and a recovered one raises the custody of open rounds. The first change alone did not help, because the round was already open. | `wiped-custody-count.toml` |
| 30850 | Promise 5: full-custody nodes stored after 15.1 s | Product. A deposed publisher on their side of a partition kept releasing, so no round was overdue. They had members connected for 10 s before they learned of the newer term. | A full-custody node polls for the newest header after a member connects, at most four times an interval. | `TestFullCustodyNodePollsAfterAReconnectAlthoughNoRoundIsOverdue`, `deposed-publisher-side.toml` |
| 30946 | Promise 5: a member on a poor link stored after 12.05 s | It was on a deposed publisher's side, and got the header 5.4 s after the partition ended. | None of its own. The seed passes, but its second election no longer happens, so that proves nothing. | None |
| 30275 | Promise 5: 8 members stored after 15 to 20 s | Simulator check. With 60% of the members partitioned, the publisher and both full-custody nodes failed for 14 s. Reachable nodes had fewer than 64 columns, and the promise's condition did not hold. All stored within 6 s of the outage's end. | The deadline restarts after an outage that begins before it. An outage needs both: fewer than half of the custodians up, and fewer than 64 reachable columns. The second alone would hide a bad send order. | `unobtainable-round.toml`, `outage_test.go` |

Still open: a wiped member that accepts a round before it recovers its advertisement uses the lower count, and backfills the rest.
Waiting for the confirmation would stop every restarted node in a minority partition from accepting.

## Seed 40024 at 79cf630: not fixed

Promise 5: `member-10` never stored round 3, and the round was lost. Round 2 was withheld. 40 of 48 members were down or partitioned,
and there was no full-custody node. The publisher restarted 0.35 s after releasing round 3, and its disk was wiped 14 s after the release.
Seven members accepted that round. It was never certified or acknowledged, and a later term reused its number.

- **The missing columns are a product defect: starvation in the fetch engine.** A restarted publisher has the round only on disk and announces no chunk,
  so the round depends on backfill. The member's backfill started after 4.2 s at urgent priority, but sent no request for round 3 in the next 9.8 s,
  although the publisher was connected and served other members.
  `window.sourceCount` stayed between 20 and 22, where 22 blocks all requests, while the downlink had spare capacity. The count includes stalled sources.
  The remaining slots went to round 2, whose queries were still urgent: a query keeps its initial priority, and a retried one goes to the head of the queue.
- **The failed recovery follows a period outside the promise's condition.** Most custodians were down from the release until after the wipe.
  The checker evaluates the condition only during the recovery. Whether the eighth member's columns would have saved the round was not tested.

Adopting the round in backfill without waiting for a stall left both violations. Two candidates are untried: lower the priority of a round's queries
once a newer round exists, and exclude long-silent sources from `sourceCount`. That limit protects slow downlinks, so a change needs a sweep.

## Seed 40621 at 79cf630: not fixed

Promise 3: a client's read from `member-38` ended as `unreachable` after 5.55 s. The handshake timed out on both ends after 5 s of silence,
so the node never received the request. The other client connected and was served in the last 1.3 s of that period.

The member's downlink was at 60% of its nominal rate and congested. In an equivocated round it received 80 to 100 chunks a second,
from confirmation and backfill together. Its link dropped 6,918 packets in the run, against a median of about 140.
The loss of the individual handshake packets was not traced. The likely product cause is that the two request windows are independent, and together exceed the downlink.
A shared window is untried.
