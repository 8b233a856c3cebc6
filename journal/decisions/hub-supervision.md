# Late hubs, hubs that withhold, and members that lack CPU time

This continues [fault-repair](fault-repair.md), and closes two items of its "What remains".

Figures are p99 in seconds from `colonnade-lab simulate`, with `kzg` costs and default rates. Several figures in a cell are seeds from 1 on, which were also used for tuning. No real processes were measured for these changes.

## What a late hub costs

Among 1,000 real members, [one hub was often late](../runs/field-run-on-idle-hosts.md) by 0.1 to 0.2 s. I expected an idle downlink, which earlier samples could fill. `scenarios/hubs/late.toml` (400 members, 7 hubs, scale 8) showed otherwise:

- A hub that pauses for 150 ms costs only 10 to 20 ms, because a leaf's slots leave its tree that much slack.
- With a hub at 0.4 of its link, or a dead one, the median member's samples ended at 0.78 and 0.76 s, against 0.75. But its custody ended at 0.67 and 0.62 s instead of 0.45, and **the receipts follow the median custody by 0.18 s**. Earlier samples would only have waited for those.

A relay knows only its own chunk, so it hedged the round's last trees at about 0.39 s. The publisher already pinged all hubs every 50 ms. It now floods the name of a hub that is silent, or whose pong is 70 ms late, and seeds that hub's chunks to the substitutes.

| Option | Hub at 0.4 of its link | Hub dies at 70 ms | Crowded hosts, p50; p99 |
|---|---|---|---|
| Before | 0.945, 0.929, 0.920 | 0.909, 0.912, 0.899 | 0.87; 1.18 |
| Members suspect a reported hub | 0.821, 0.834, 0.831 | 0.840, 0.839, 0.878 | **1.13; 1.71** |
| **They only request its chunks elsewhere, for one hub in 16** | 0.833 | 0.854 | 0.86; 1.19 |

The last column has 200 members and 10 hubs, with `--host-count 24 --host-cores 2 --host-slowdown 2 --host-deviation 0.4 --tunnel-cpu 25us --dedicated 1`. A model that reviewed the first version found that case.
3.6 hubs were late in each round, and two suspects make a member ping all its peers. A hub now counts as late only while most others answer within 30 ms.

Excluding a hub that is late in two rounds was rejected. One of seven hubs fewer costs 15 ms and two cost 50, while a reported hub costs about 30.

## Hubs that withhold, or fail repeatedly

If most of a member's hubs are late, it cannot tell them from a slow publisher or its own link, and so avoids none.

| Option | |
|---|---|
| A member avoids each hub that sent nothing | Rejected by reasoning: it would try 40 hubs over many rounds, and the publisher would still seed them. |
| The publisher requests a chunk from each hub | Rejected: a hub can serve the publisher alone. |
| **Voters complain, and the publisher counts each hub's planned relays among them** | Chosen. A healthy round has no message. |

With five of seven hubs withholding (`scenarios/hubs/withholding.toml`), rounds took 2.8 to 3.5 s without end. Now two or three rounds do, and later ones take 0.91 to 0.96, until a trial after 4, 16, 64 and then every 256 rounds.
The same backoff applies to a hub that fails twice within 4 rounds. The first version counted one outage twice, as a complaint and as a loss. It also excluded all 16 hubs after two common restarts, which took later rounds from 0.83 to 1.51.

An excluded hub still rebuilds. In `scenarios/hubs/flapping.toml` it alone gets 64 columns, and the round takes 6.1 s instead of 2.4, of the promised 24.
As the last surviving hub it took 7.3 s instead of 1.3, so a hub that has only failed is readmitted while half of the hubs are lost.

An exclusion needs a margin of 4 voters, at that hub or over all hubs together. With 50,000 members and 40 hubs, a hub has only about 1.5 relays among the voters, so complaints then exclude most of a majority, and no single hub.
Its relays hedge in each round instead. That size was not run; a test has 3 voters.

## Members that lack CPU time

[Among 6,000 real members](../runs/where-the-time-goes.md), 96% of the slowest 1% were on a saturated machine. By host and round, such an episode began without warning and mostly lasted one to four rounds. One host was slow throughout.
So the reaction must start within the round. Samples are the only uploads that can move then, because their slots are still 0.2 s ahead.

The runs have 480 members on 30 hosts at scale 8: `--host-count 38 --dedicated 8 --host-cores 4 --host-slowdown 2.2 --host-deviation 0.35 --tunnel-cpu 10us`. Their percentiles resemble the real ones.

| Change | Round 1 | Round 2 | Round 4 | Its median |
|---|---|---|---|---|
| None | 1.24, 1.26 | 1.17, 1.37 | 1.10, 1.13 | 0.840, 0.835 |
| A member declines samples at 3 times its peers' median batch time, and over 10 ms | 1.17, 1.16 | 1.09, 1.21 | 1.07, 1.14 | 0.846, 0.855 |
| At 4 times and 15 ms, with an average that falls slowly | 1.16, 1.16 | 1.05, 1.17 | 1.06, 1.10 | 0.842, 0.841 |
| It also gives up its leaves after two such rounds | 1.16, 1.16 | 1.05, 1.17 | 1.01, 1.03 | 0.843, 0.849 |
| **Only the slowest tenth does** | 1.15, 1.21 | 1.07, 1.14 | 1.01, 1.04 | 0.830, 0.829 |

**The cost.** If all hosts become saturated at once, the first round took 2.51 instead of 2.29, and later ones 2.08 instead of 2.04, before the last row. In a test where batches take 40 ms and uploads no CPU time, shedding can only lose:
with 40% of such members, it added 80, 60, 50 and 30 ms to the p99 of their first four rounds, and 90 to every round without the last row. A running estimate of the peers' median took three rounds to follow a common slowdown, so each round now computes it anew.

Hedging the last tenth of the chunks 20 ms after their expected time gained 38 ms when 3% of the members paused, and 0 to 28 ms on shared hosts. It gained nothing in healthy rounds, and added 2 duplicates to each. It was not kept.

## Thin columns without most hubs

With 600 members at scale 1, a member's link was full from 0.6 to 1.0 s, and a quarter of those chunks were duplicates. The first temporary custodian of a thin column sent up to 111 chunks, while the surviving hub was idle from 0.75 s.

| Change, each on top of the last kept one | p99, seeds 2 and 3 | Duplicates |
|---|---|---|
| None | 1.280, 1.285 | 17 |
| The report of silent hubs. The median gains 20 ms, but fewer samples of thin columns reach the hub. | 1.342, 1.414 | 16 |
| Leaves and samplers hedge 200 ms later while most hubs are lost | 1.337, 1.393 | 6.6 |
| **About 250 ms, and samplers of a thin column watch hubs too** | **1.187, 1.180** | 6.5 |
| Not kept: instead of the hubs, a request moves to an announcer with a shorter queue, and temporary custodians are served first | 1.278, 1.314 | 6.9 |
| Not kept: senders delay samples by 250 ms, so custody ends 30 ms sooner | 1.208 for seed 3 | 6.6 |

With 1,500 members and 36 of 40 hubs lost, that round fell from 1.553 to 1.305.

## Results on new seeds

Seeds 992101 to 992103, with no violation. "Before" is b9d9c555, so the comparison includes other work of the same days.

| p99 | Before | After | Target |
|---|---|---|---|
| `hubs/late`: a hub at 0.4 of its link | 0.923, 0.967, 0.875 | 0.817, 0.849, 0.817 | |
| A hub dies 70 ms after the release | 0.904, 0.914, 0.865 | 0.867, 0.875, 0.870 | |
| 3% of the members pause for 0.2 s | 0.881, 0.915, 0.909 | 0.906, 0.910, 0.898 | |
| A tenth dies 0.2 s after the release | 0.944, 0.940, 0.951 | 0.935, 0.957, 0.961 | |
| `hubs/withholding`, first seed: rounds 3 to 6 | 3.5 to 3.8 | 0.93 to 0.95 | |
| `thin-columns`, 1,000 members at scale 1: that round | 1.39, 1.29, 1.30 on earlier seeds | 1.250, 1.214, 1.235 | 1.25 |
| The next round | 0.85 to 0.86 | 0.852, 0.864, 0.858 | 0.88 |

The reports gain less with many hubs. With 800 members and 40 hubs of 1 Gbit/s at scale 1, on two of those seeds, a hub's death went from 0.818 and 0.837 to 0.802 and 0.802, and a hub at a fifth of its link from 0.794 and 0.779 to 0.785 and 0.789.
Healthy rounds took 0.69. The seal is on time there, and the tail is one late sample. The rejected hedge of the last chunks was not tried in that case.

With one seed and 128 to 300 members, `asymmetric`, `home-links`, `fast-links`, `mass-failure`, `rebuild`, `home-publisher` and `links/slow-full-custody` changed by at most 3%, in both directions, and `hostile` gained up to 0.15 s.

## What stands in the way

- **Thin columns.** The header takes 0.12 s without hubs, and the publisher's timeout ends at about 0.2 s. Members' links are full from 0.55 s, and then need 0.55 s for the round. The median custody ends at 0.90 s, after four to six hops of 0.1 to 0.15 s, and the seal follows by 0.16 s.
  A plan for the survivors would allow about 0.2 + 0.87 s, but its connections do not exist yet. With 40 hubs the publisher still sends about 80 MB, of which half goes to the four survivors.
- **The round after that, with 50,000 members,** took 1.43 s. I could not reproduce it at a size that I could run: 2,500 members with tiers took 0.96 s, and their tail was samples in the queue of a surviving hub. The publisher's 7.3 MB of headers suggest about 2,800 connected members. That is an untested guess.
- **A source that stalls late in the round** costs the margin of a hedge and one round trip, about 0.1 s. Only duplicates of the last 12 chunks could hide that.
- **A saturated machine** still needs its own CPU time for 96 chunks and the receipts, which is the remaining 1.01 s above.
- **The healthy `reference`** is unchanged at 0.70 s. Its limit is still the first chunk's path, as in [fault-repair](fault-repair.md). I did not work on the 1 to 6 ms that one or four hubs lose against none.
- **`home-links`** is no slower than the last release. With 200 members and one seed, the median is 0.80 to 0.92 s against 1.28 to 1.42 at a6211bf. At scale 1, the median last sample arrives at 0.727 s against 0.725. The rise of 35 to 90 ms was against 27a3015f, and remains untraced.
