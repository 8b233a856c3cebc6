# Links and traffic that the main job handles badly

The reference network has clean links. These simulations change one thing in it, to find where the wait leaves its limit of 0.64 s. They have 600 members, scale 1, `kzg`, three rounds and seed 71, or 400 members where marked, and ran once at edc395fe. None broke a promise.

| Change | p50; p99 | Where the time goes at p99 |
|---|---|---|
| None | 0.68; 0.70 | |
| Half of the clocks are 5 s off | 0.68; 0.70 | |
| 10% pause for 0.25 s during the round | 0.76; 0.84 | |
| 45% die 0.15 s after the release | 0.95; 1.24 | 0.46 s idle, until the repairs arrive |
| 256 rows, with a floor of 2.93 s | 3.15; 3.37 | |
| 0.1%; 1%; 3% loss on each home link | 0.69; 0.79, then 0.78; 0.92, then 0.99; 1.19 | 0.13, 0.22 and 0.47 s idle |
| 40% behind symmetric NAT | 0.80; 1.08 | 0.36 s idle |
| Router queues of 50 ms; 25 ms (400 members); 10 ms | 0.71; 0.85, then 0.82; 0.94, then 1.09; 1.34 after a first round of 2.7 | With 10 ms, a member's router drops 370 packets a round |
| Jitter of up to 10 ms; 20 ms (400 members) | 0.71; 0.78, then 0.75; 0.81 | |
| **Jitter of up to 30 ms** | **2.14; 2.20**, and 3.4 with 400 members | The publisher uses 6% of its uplink |

## Jitter

A probe is sized to last 34 ms. Uniform jitter spreads a burst of any size evenly over about that time, which looks like a full link. The publisher's probes therefore grew by only a quarter each, and two that agreed confirmed 6 to 20% of its rate. It then paced the round at that rate.

| Attempt, 400 members | p99 with 30 ms of jitter | `home-links`, mean p99 of the rounds |
|---|---|---|
| Before | 2.2 to 3.4 on seeds 71 and 72 | 1.80 on seeds 72 to 75, and 1.64 on the first three |
| Uneven bursts always grow | 3.3 to 3.5 on seed 71. The bursts were even. | |
| A burst above the estimate grows, on all nodes | 0.89 to 1.05 | 1.92, and worse in 11 of 12 rounds |
| The same, only on hubs and publishers | 0.98 to 1.07 on seed 72 | 1.68 on the first three |
| **The same, only up to the intended duration** | **1.15 to 1.17** on seed 72 | Not repeated |

The last limit is needed. The estimate lags the latest burst, so on a clean link a probe grew twice too often and overflowed the router's queue. The connections' windows collapsed, and the publisher's estimate fell to a tenth. `TestHealthyNetworkAcceptsAndIsTraced` showed that; I had not run it before the change landed.

`scenarios/links/jitter.toml` is that case. The members' uplink estimates stay about 40% low in it, and jitter above 34 ms still makes probes shrink.

## What stands in the way elsewhere

- **Loss.** With 0.1% on both links, over a third of the members lose one of the packets of their last 100 ms, and its retransmission takes a round trip. Only redundancy in the last chunks could hide that. It was not built.
- **Shallow queues.** Chunks may arrive up to 60 ms before their slots, so I expected a smaller advance to help. With 30 ms, queues of 50 ms still gave 0.84 and those of 25 ms 0.94. The drops probably come from the custody chunks, which eight parents push without slots; that was not traced.
