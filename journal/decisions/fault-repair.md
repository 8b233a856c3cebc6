# Repair after a hub or a parent fails

Figures are p99 in seconds from `colonnade-lab simulate`, scale 1, `kzg` costs, default rates, seed 1, one run each.
That seed was also used for tuning. None has run on real processes.

| Problem, from the timelines | Change | Before | After |
|---|---|---|---|
| Leaves of one dead parent are near each other, and hedged at each other in cycles | Prefer relays and lower ranks; hedge a suspect parent at once. Measured with an exclusion instead of the final penalty | `mass-failure`: 1.02 (300 members), 0.88 (1,000) | 0.84, 0.89 |
| A dead hub's chunks left the publisher again only on request | The publisher pings hubs while it seeds, and seeds again. Measured together with the row above | One of 7 hubs killed at 0 and 70 ms: 0.84, 0.86 (300); 0.85, 0.86 (1,000) | 0.82, 0.82; 0.82, 0.87 |
| The same | The same | `thin-columns`, 1,000: 1.54, then 1.06 and 1.09 | 1.47, then 1.02 and 1.06 |
| Late custody overflows the router's queue, and the dropped samples were hedged at about 0.85 | Hedge once the downlink has drained | 600 members: hub killed 0.85, 0.85; mass failure 0.92 | 0.84, 0.84; 0.87 |
| A hub that dies after accepting reservations is never suspected | Ping the source of a straggler | The row above | 0.82, 0.84; 0.88 |
| Without a hub, stripes were requested only after backfill had failed | Confirmation requests each stripe, and its rebuilder gathers at urgent priority | `rebuild`, round 5, 300 members: 10.0 | 5.17, in a two-round variant whose baseline was not run |

## What failed

- Excluding higher ranks left a leaf of a late hub without any substitute (healthy maximum 0.81 to 1.02). It is a penalty now.
- The publisher's announcement counted as a source, so most requesters never asked (7.2 to 8.2).
- One refusal discarded all six stripes of a request, with no retry. Stripes are now requested separately.

## Two seeds

Both were traced message by message, and neither depends on the changes above, which only moved the timing.

- **8800005.** A wiped member learned from a peer, 1.5 s into a round, that it had promised 24 columns instead of 8. Confirmation kept the 8, and backfill leaves a live round alone, so the other 16 were requested after 14 s. A live round now takes recovered columns on.
- **973481.** A member joined 1 s before a release, in which both of its bootstrap peers died. It had the directory only after 9.9 s, and then dialed 60 members. Each handshake was charged to the pacer of its backfill, which sent nothing from 10.1 s until the next round paused it. Due custody is now exempt, since it leaves a quarter of the link free.
  Not changed: that member sent its `RegistryRequest` to the two dead peers until 9.6 s, although a third had answered since 5.0 s.

## What remains

After most hubs are lost, the surviving hub feeds the roots of the trees, and the temporary custodians of thin columns are the tail.
