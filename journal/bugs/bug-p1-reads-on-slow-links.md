# P1: reads time out on slow or flooded links (open)

A model's [sixth promise check](../runs/sixth-promise-check.md) found it on real processes.

**Floods.** In `scenarios/links/flooded-reads.toml`, other traffic has four times a member's downlink rate for longer than a read's timeout. The router drops the client's packets before the member sees any, so no order of work at the member helps. Two reads got no answer. `TestReadsAreAnsweredOnAFloodedDownlink` marks that as a known bug, and requires that nothing but delays occurs.

**Falls and restarts.** `scenarios/links/reads-on-slow-links.toml` follows the check's scenario. It passed in six simulated seeds, so `TestReadsAreAnsweredAfterUplinksFall` does not show the bug. I did not run it on real processes.

**The estimate.** Three rounds after a fall from 25 to 4 Mbit/s beside a TCP upload, 8 of 96 simulated members were off by over 30%. Seven were too low. In the two whose decisive step I traced, an overflow sample gave the share that TCP left, which replaced a correct estimate.

| Attempt | Wrong estimates of 96 |
|---|---|
| A recent evenly spaced burst bounds an overflow from below with its whole rate | 4 |
| One low probe cannot clamp the results below the upper bound | 7 |
| Both, with the highest recent burst | 4 |

None removes the error, and all raise the rate to which a congested uplink is shaped, while the timeouts come from estimates that are too high. I kept none.

`TestFallBesideATCPUploadIsFollowedWithinThreeRounds` had passed only by its seed. It now runs eight seeds, requires three quarters of the uplink estimates and all downlink estimates to be right, and marks the rest as a known bug.

**Later seeds.** At 2a4cf5b, one read timed out after 10 s in each of the simulated seeds 1960611, 1960619 and 1960681. The members' uplinks had at least 0.75 Mbit/s in the first, and 0.19 Mbit/s in the others, with a TCP download or upload beside them. A column of 14 kB takes at most 0.6 s there, so the links could have carried it. The causes were not traced.

**Retransmissions.** On uplinks of 0.19 Mbit/s, the member's own retries caused most timeouts. [A budget](../decisions/retransmission-budget.md) removed nine in ten of them in the scenarios built for that. `TestReadsAreAnsweredAfterUplinksFall` searches for a seed that still has one.
