# Repairing late chunks inside their trees

Figures are p99 in seconds from `colonnade-lab simulate` with `kzg` costs, one seed and one run each. Unless a line says otherwise they are of 1,000 members and 20 hubs at scale 8
with configured rates, so that only the fault differs. Runs of the shipped binary are in [field-runs.md](../runs/field-runs.md).

## The problem

With 6,000 real members, one hub's change of rate took the p99 to 1.6 s, and the loss of 36 hubs to 5.8 s. The simulator had predicted 0.74 and 2.2 s.

Three things hid the faults. All nodes of a large simulation switched to a new directory at one instant. Hubs only died at a release, where their silence gives them away.
And the 2.2 s were at full size, where a control message is small beside a chunk. Each node now sees a change at its own moment, and `scenarios/hubs/` moves each fault across the round.
The protocol of 0c6ec55 then gives (95fa8e9, rates not configured):

| Case | 1,500 members | 6,000 members |
|---|---|---|
| Healthy, once the records have settled | 0.82 to 0.88 | |
| While the hubs' first measurements spread | 1.34 to 1.42 | 1.37 to 1.46 |
| A hub returns 2 s before a release | 1.28 | |
| A hub dies at the release; 70 ms; 150 ms after it | 0.99; 1.37; 1.41 | |
| A hub's link falls to a fifth | 1.35 to 1.46 | |
| Thin columns | 2.19 to 2.52 | 3.71 |

**Why thin columns were slow.** A relay whose hub was silent told its leaves to pull. So all custodians of nine trees in ten sent watches to six holders each, and then so did the samplers.
A member received about 1,400 control messages in that round instead of 150, and 8 to 14 duplicates. The four hubs queued two seconds of custody requests ahead of the temporary custodians' requests,
for which every sampler of a thin column waited. On shared hosts those packets also saturated the cores.

## What was built, and what each step gained

| Step | Hub paused at +100 ms | Hub at a tenth of its link | 10% return 2.6 s before a release | 10% die at +200 ms |
|---|---|---|---|---|
| Before (dfb422c) | 1.34 | 1.21 | 1.03 | 1.31 |
| An expected time for every chunk replaces "all but a tenth have arrived"; relays ask another hub, which asks the publisher | 0.92 | 0.88 | 0.88 | 1.18 |
| Three deviations instead of four, outliers limited, and no reservation at a node without a parent | 0.90 | 0.90 | 0.88 | 1.16 |
| The replies' queueing delay counts once, not six times; relays keep their children | 0.88 | 0.88 | 0.89 | 1.04 |
| The guards below, and two deviations (cd62064) | 0.86 | 0.86 | 0.87 | 1.04 |

The healthy round stayed at 0.84. The second and third rows each hold changes that were not measured apart.

**A tree without a seed.** The obvious fix makes a hub with a subscribing hub take the tree from the publisher. That needs a hold time against oscillation, and a bound against a hub that
subscribes everywhere. It is enough that the publisher seeds the head of its own plan when nobody subscribes: with two plans, that head is on the cycle. The round after a hub's return went from 1.28 to 0.81 (1,500 members).

**Thin columns,** 2,000 members and 40 hubs:

| Step | The round | The next | Control messages per member, mean of 3 rounds |
|---|---|---|---|
| Before | 2.01 | 1.05 | 494 |
| Relays keep their children and are served first, as are temporary custodians; others wait longer before they pull | 1.71 | 1.18 | 254 |
| Leaves hedge when their downlink runs out of work, not at a fixed time | 1.73 | 1.11 | 205 |
| Samplers prefer temporary custodians to the last real ones; backoff | 1.71 | 1.09 | 197 |

**Sample slots,** 1,200 members on simulated hosts of unequal speed, up to 95% busy; mean of rounds 3 to 6, each change by itself:

| None | Last slots choose first | Late peers are avoided | Slots 0.8 hops earlier | 1.5 hops earlier |
|---|---|---|---|---|
| 0.828 | 0.823 | 0.822 | 0.010 less | No gain |

At full size, 0.8 hops overflowed queues in the first round (0.81 against 0.74), so the slots moved by 0.4.

## What failed

- **Asking all sources for a sign of life** after three stragglers: 1.07 against 1.04 without, and 15 more messages. The answers come after the slots have passed anyway.
- **Expected times alone** hedged far too much where uplinks are the limit: 9.8 duplicates per member in `asymmetric` (0.2 before) and 17 in `home-links` (2.7), at 400 members and full size.
  A margin for the uplinks' excess time and a backoff after premature hedges removed those. They also removed the useful hedges, and `home-links` fell from 85% to 46% within its target.
  I first blamed the choice of the substitute, and three other choices changed nothing. Exempting the last tenth of a round's chunks restored 83%.
  The price is in `asymmetric`: 4 duplicates and 1.18 bytes per useful byte instead of 1.12, for a p99 of 1.53 instead of 1.59.
- **Waiting longer before every pull** when much of a round is missing broke `TestRepeatedChunksDoNotPostponeRepair`. It now applies only while most hubs are lost.
- Letting a quarter, half or all of the relays watch the surviving hubs made no difference (1.71 to 1.75).

## Declined reservations, and restarts

With 6,000 real members, distant members ask last and have about ten reservations declined. Two declines used up a chunk's three sources, so it was never hedged. Hedges are now counted by themselves.

The figures are of the undisturbed members among 600, in a round before which a tenth restarts (`--trace-round`); seeds 1 and 2. Each change was measured by itself, after the one above.

| Change | Their p99 | The p99 with the restarted members |
|---|---|---|
| None | 0.866; 0.857 | 0.97; 0.99 |
| **A restarted member with 12 peers stops dialing 0.5 s before the expected release** | 0.843; 0.827 | 1.07; 1.03 |
| An upload budget of 1.2 shares instead of 1.08 | 0.855; 0.839 | 0.99; 0.98 |

The larger budget was rejected, because with 400 members and 20 hubs it cost the undisturbed members 0.01 s. Counting hedges apart left the simulated p99 of four rounds at 0.83, and took the maximum from 0.96 to 0.93.

## What remains

A source that dies after it has accepted a reservation for one of the last slots costs the margin and one round trip. With a tenth of the sources dead, some member in a hundred meets that twice, which is the 1.04 s.
