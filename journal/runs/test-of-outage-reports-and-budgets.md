# Test of outage reports, budgets, packed chunks and the last fixes

A model tester that wrote none of this code read it against the promises, and then tried the sequences below. The host's load was 100 to 300, so no time here is a measurement of speed.

## Finds

All three were found by reading, and are fixed. Two are regressions of the previous tester's fixes.

| Bug | Effect | Shown by |
|---|---|---|
| [W451](../bugs/bug-w451-failed-launch-voids-the-archive.md) | After a failed and repeated launch, an archive called its whole history expired. | Real processes |
| [H452](../bugs/bug-h452-lone-refusal-ends-terms.md) | One voter could end every term that paused its commits. | Simulator |
| [P450](../bugs/bug-p450-hub-never-returns.md) | A reported hub never returned, with long round trips or short intervals. | Simulator |

## Outage reports

For the first two rows, the lab was built with a patched publisher that reports live hubs as failed.

| Case | Run | Result |
|---|---|---|
| Every report names all hubs | `rebuild`, `thin-columns-rebuild`, `thin-columns` and `failover` with 160 members; sweep seeds 976270 to 976281 | No violation. With the only hub reported, a round of which it alone got 64 columns was accepted after 6.5 s. |
| The named hubs change five times an interval | The same scenarios; seeds 976210 to 976225 | No violation. |
| Two of four hubs pause for 1.5 s every 3.7 s, and the publisher is cut off for 40 s with 40% or 70% of the members | 160 simulated members and a standby | No violation. The last round's p99 was under 0.85 s. |
| Hubs flap and die, the publisher dies as they return, its successor is cut off with a minority, and the key is rotated while a hub is down | 15 processes, 2 s rounds, a customer throughout | Rounds continued after each fault, and all 33 entries were listed once and in order. The customer chose its publisher at random, so it waited about 15 s for each refusal of the one that was cut off. |
| A standby or a hub signs a report | `TestOnlyTheActivePublisherCanReportAnOutage`, which is new | Ignored. |
| A replay, a report from before a rewind, or one of a publisher whose key was then revoked | Read only, besides the author's test of a replay | It counts for at most five rounds, and can do no more than the first row. |

## Budgets and the custody state

| Case | Run | Result |
|---|---|---|
| Every member saves its uploads | The four scenarios; seeds 976240 to 976255 | No violation. |
| The same, while all four hubs die at a release and the publisher at the first acceptance | 400 simulated members, scale 8 | No violation. That round's p99 was 1.37 s, and 1.29 s without the limit. Healthy rounds had 0.91 to 0.98 s instead of 0.79. |
| Budgets of 1 kB on every node. Members with 60 columns by the API, and 32 or 128 by the configuration, are wiped, restored from before the rise, or killed, and start cut off. | 9 processes, once with each commitment scheme; 8 faults and about 135 acknowledgements in each run. The `kzg` run checked only the first 8 columns of the configured members. | Every read of a promised column gave the column or a 503. No advertisement shrank unless it was marked as provisional, and each came back whole. Lists, bytes, certificates and retries were right. |
| `traffic.json` is empty, truncated, `null`, random or a directory, or has extreme days and rates | One with each of those faults | The node started, and served its status and metrics. |
| A wrong clock | Read only | It selects the month, and so at most sets the limit of the first row. |

The state enumeration is equivalent to the four flags by reading.

## Packed chunks and spaced batches

Packing is a bijection inside `wire`, through which datagrams, streams and relays all pass. 20,000 random chunks, some with a nonzero leading byte or a wrong row count, kept their bytes, and so did each damaged frame that still decoded. The runs above carried both schemes between real processes, and the two end-to-end tests of relayed reads pass. The simulator does not encode messages, so it says nothing here.

Spacing only postpones the start of a batch, by at most 60 ms and always with a timer. Chunks leave the verifier only as its job's results. That is by reading.

## The previous tester's fixes

W250 and H252 led to the finds. After W451's fix, the launches after a restore and after a wipe still pass on real processes. S251 and S246 were only read, without a find: every path that limits a record applies the revocation first.

## Review of changed tests

| Change | Verdict |
|---|---|
| `TestAlteredOrTruncatedSegmentsGiveNoWrongAnswer`, `TestSealWaitsForHonestOffers` | Stricter. At a bitmap's last byte, clearing replaces the flip of one bit. |
| bf0bf84b, the checker's window for a deposed publisher's round | Right, and `expired` was true. In the recorded history of seed 981061, the chain's round 5 was 55 s old at the first refusal, with a window of 48 s. The late round 5 has no acceptance, and the manual says that a round under a counted number expires early. An accepted one keeps its own window. |
| eec8bb9e and 0772ad01, `AllowFailure` | As strict. Every earlier seed still runs and may cause only delays, and one test now allows none. The searches look for a failure, never for a pass. |
| 01229357, the keep-alive test | As strict: each of four series needs an answer after a whole silence, and the session must stay open. |
| 022389e6, the tests of P49 | The same assertions at the new boundary. |
| 87aed1d4, the re-added hub | As strict. Without the flag the node would have consent for no full custody, and the test would not reach its subject. |

With all three fixes, sweep seeds 976400 to 976429 had no violation. Nobody else has reviewed this tester's fixes. It changed no existing assertion.
