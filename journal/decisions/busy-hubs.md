# Busy hubs

This continues [hub-supervision](hub-supervision.md) and [open-rounds](open-rounds.md), and fixes [a bug](../bugs/bug-p750-busy-hubs-are-taken-for-failed.md). [The runs](../runs/overloaded-hubs.md) have the method and all figures.

## The rule

A publisher keeps the peak delay of each hub's replies, which halves in 30 s. Hubs are busy while that exceeds 70 ms for most of them. The publisher then adds three times the median, at most 2 s, to its timeouts for hubs.
It also replaces no hub that is only late, records no fault, and readmits those that were excluded for failures. Otherwise nothing changes.

| Option | Result |
|---|---|
| The existing extension by the peers' queueing delay | It is a median over all peers, most of which are idle members, and a healthy start of a round resets it. |
| The delay since the latest expectation | Each new request restarted it. A pause of 600 ms counted as 150, and the next one was reported. |
| **The delay since the first unanswered expectation** | Chosen. |
| Members extend their timeouts for hubs too | At factor 16: a p99 of 2.61 s instead of 2.27, 2.31 rows a second instead of 2.38, and no violation instead of 3, with one seed. Not kept, also because a member's own slow link would make all hubs seem busy. |
| While hubs are busy, reports are judged against the 10 s of a member that lacks CPU time | At factor 20 all rounds stayed full, with 3.0 rows a second instead of 1.6. But the publisher fed the members, so the bound on open rounds never applied, and the hubs fell ever further behind: 397 violations of their deadlines instead of 33, and a p99 of 6.0 s instead of 2.8. Not kept. |

A hub also ignores an overflow of its downlink for 2 s after it was short of CPU time. The real hub's estimate fell to a twentieth, and then rose as an overflow's bound does.
That its own socket dropped those packets is an inference. Simulated nodes do not lag, so only a test shows the effect.

## What remains

- Saturated hubs still make rounds shrink, and miss their own deadlines. Fewer full rounds would need a bound on open rounds that follows the hubs, and not only the majority that seals.
- The first overloaded round can still report hubs, because no late reply precedes it.
- Members probe their links after late rounds, although a result is discarded while a round is in progress. At the interval of 2 s, that was a quarter of the hub's bytes.
- If most hubs withhold chunks and also delay their replies, they are not excluded. Their relays then hedge in each round.
