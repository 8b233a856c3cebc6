# Test of repairs, receipts and hub supervision

A model that had not written this code read each mechanism, and then tried the likeliest fault in `protocoltest` or the simulator. Each figure is from one seed, in virtual time unless stated. No real processes ran.
It traced one crash, found several ways to delay rounds, and found no loss or wrong answer. 160 sweep seeds from 991500, on five builds of that period, had no violation.

## Mechanisms that had no tester

| Mechanism | Check | Result |
|---|---|---|
| Postponed samples | A source leaves the registry; one member repeats a reservation | [H520](../bugs/bug-h520-removed-source-crashes-a-member.md) and [S521](../bugs/bug-s521-repeated-postponements.md), both fixed |
| Peers that are retained across events | After that fix, random nodes lose a random sixth of the directory, 40 times in a round with 15 of 96 members dead; six seeds | No crash, and all accept |
| Abbreviated pushes | The most expensive expansion | [S522](../bugs/bug-s522-expansion-on-the-event-loop.md), fixed |
| The sample of link rates | The lowest node IDs claim false rates | Open, in [S19](../bugs/bug-s19-false-claims.md#chosen-node-ids) |
| Attestation tags | 76 of 96 disks fail. Both hubs and the other members add 21,477 forged attestations, and replay 22 of the last round | No seal in 40 s |
| Receipt paths and half-aggregates | Both hubs and 20 of 96 members drop each set, name another committee, or flip a bit of an aggregate | The last member accepts after 1.18 to 1.19 s, instead of 0.36 |
| The roots' hedge to a hub | The only hub sends no chunk, and the publisher has 10 Mbit/s | The last member accepts after 4.6 s, instead of 1.4 |
| The shorter `ExpectReply` timeout, the one-read limit, batch spacing, and the fixes of H260, W451, H452 and P450 | Read only | Nothing found |

Two leads were not run. Both can only cost time:

- A member can reserve about half of a source's upload budget with last attempts and never take the chunks, so that others are declined once or twice.
- On a member whose batches take over 15 ms, each repeated reservation in a message sorts the peers' batch times again.

## Changes, before they landed

| Change | Finding |
|---|---|
| The record check counts members that recover while connected | **A stall:** a voter that was readmitted before the connection opened never said so, and nobody polled any more. Fixed. |
| Reports of late hubs | **A regression on crowded hosts:** with 200 members and 10 hubs on 24 hosts of 2 cores, the p99 rose from 1.18 to 1.71 s, and the pings fourfold. The version that landed has 1.14. |
| Exclusion of hubs | Two restarts of all 16 hubs excluded all for four rounds, at 1.51 s instead of 0.83, and the publisher sent each its own copy. Its author changed that. |
| Members that lack CPU time decline samples | With 40% of 192 members slow, the p99 rose from 0.84 to 0.93 s in every round. The version that landed still costs 80 ms in the first such round, and 30 in the fourth. That test charges an upload no extra CPU time, so it shows only the cost. |
| Paced certificates | No change in later rounds with a home publisher (four seeds), or with rounds of 1 s |
| Deferred acknowledgments | At 0.3% and 1% loss, the p99 moved by 12 and -4 ms, and no more peers were pinged |
| The end of the surveys for a proof | With rows every 100 to 250 ms, a restarted hub is complete within about 3 s |
| Timeouts that follow slow dials | One peer that kept reconnecting could supply all samples. Each peer now has one (`TestOneSlowPeerThatKeepsReconnectingSetsNoDialDelay`). |
| The budget of a congested uplink; a hub as an attestation's second path | Read only; nothing found |
| Larger probes of hubs | Read only, and **wrongly passed:** on a clean link they overflowed the queue and lowered the estimate. An existing test found that after the change had landed. |

## Tests that were wrong

- `TestFetchFailsOneTimeoutAfterTheLastProgressOfAnyPart` took the start of the refusals, at 45 s, for the last progress. Queued replies arrive until 52.8 to 54.8 s, by the order of goroutines, which used up its tolerance of 10 s. It now measures from the last chunk, and allows 2 s. In 75 runs on one core, the fetch failed 0.02 to 0.65 s after its timeout.
- The checker scaled the storage deadlines down with a simulation's interval, although the promises keep 12 and 24 s. It no longer does, so `8mb-restarts` and `8mb-failover` have no violation. The simulator's tests with short rounds keep the shorter deadlines, because they end before the promised ones.

Another model reviewed both.

## Others' changes of tests

All were reviewed by reading, and accepted: the move of the nodes' and the reader's tests to virtual time, the backfill deadline of the record check, P2's further scenario, either winner of the term after an empty base, and the wait for paced pushes.
One was too wide at first. The record check excused any number of alt-DA refusals after a fault, and now excuses one for each refusal during a fault and each start of the server.
