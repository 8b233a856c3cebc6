# Recovery compares state

## The problem

Five of thirteen product faults that the sweeps had found were events that a handler missed, and three more used a round number where a round ID was needed.
Six triggers each covered one way of missing the newest header. Backfill inferred from chunk messages whether confirmation was still working, in a table keyed by number.
A query kept the priority that it started with. The checker sees only outcomes, and noticed one of four runs in which two components downloaded one variant.

All runs below are simulated, unless they say otherwise.

## Invariants

`Machine.CheckInvariants` checks that every incomplete round has a request, job or timer, that no live variant has a backfill task, and that each download has its round's priority.
The simulator and the machine's fuzz test call it. Its first version had one false alarm: a withholding publisher lacks chunks of its own round by design.

## One comparison of heads

A member sends `ChainHead` on each connection, to one random member per interval, and to six members when a comparison has revealed a newer header.
While a round is overdue, and always on a publisher, it goes to two members four times an interval. Peers without the capability are polled instead while a round is overdue.
That replaces five triggers. The catch-up at the start stays, because it needs a quorum of answers and not only the newest header.

On 64 real members, a healthy member sent 1.0 heads per interval, beside about 10 pings and 12 directory summaries. Adding the head to those summaries would save that packet,
but large simulations have no directory exchange, and would then run another protocol than nodes do.

## Phase and priority

`rounds.Round` now owns a variant's phase and priority. Reading the priority at each dispatch would have to scan every waiting query to find a promoted one, up to 131,072.
So backfill applies the priority after each change of phase or head, and an invariant checks that it did.

A queue that replaces backfill's retry loops was not built, because no invariant failed there.

## The three open seeds

| Seed | Cause | Result | Test that fails without the fix |
|---|---|---|---|
| 40621 | The end of one variant handed both to backfill, and two downloads overflowed the link. | Passes | `TestEndOfOneVariantLeavesTheOtherToConfirmation` |
| 40024 | Dead sources filled the limit on sources, and a withheld round stayed urgent. | The starvation ended, but the round was still lost. That needed seals. | `TestStalledSourcesDoNotHoldBackAnUrgentRequest`, `TestWithheldRoundLosesItsPriorityToTheNextRound` |
| 40587 | Both full-custody nodes restarted on new addresses while every other node was in another partition. No client could learn those addresses. | An error of the checker | |

The guess that 40587 shared the cause of 40621, because their messages are alike, was wrong.
Stalled sources still count for all but urgent queries, because on a slow and lossy link they do still send.

## Faults found on the way

- A fuzz seed began to fail after an unrelated change. A member that advertised a tiny uplink got a timeout in proportion, and held a sample without end. Timeouts now assume at least 128 kbit/s.
- After a missed key rotation, the rotation's base was briefly the newest header. Its age then ran from that moment, and so did that of every later round.
  A stale peer's header could do the same during the catch-up. On a real network of six nodes with a 30 s window, a member that had missed a rotation and two windows now matched its peer's oldest round 3 s after its start.
- A member that restarted above a superseded branch stayed on it, because the search for a parent resumed only at rounds with several variants.
  A node now checks every stored header against its predecessor after a start, 64 a second and newest first, which takes 34 minutes for a full window.
- An audit of lost rounds never ended, because its queries waited for each other's redials of dead custodians. With one dial per query and node, 16 audits of 60 real members took 47 to over 70 s.
  With no new dials after a query has run out of sources, they took 25 to 31 s.
- `TestBackfillSlowsWhileTheRoutersQueueGrows` passed without the queue monitor, because the fetch window alone prevents an overflow. Checking the queue's delay instead failed:
  at that time it was 45 to 65 ms with or without the monitor. The test now checks the paced rate.
