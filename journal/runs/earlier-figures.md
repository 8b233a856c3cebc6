# Figures of earlier commits

This was the manual's page of figures at b9d9c555. "This release" is a commit between a6211bf and that one, as each linked entry says. [The current page](../../docs/performance.md) has only what was measured again.

A member's **wait** runs from a round's release until it has durably accepted the round, seal included. Its **floor** is the time that the links need for the data: 0.55 s at 25 Mbit/s.
Figures are the p99 of the waits in seconds, with default settings and `kzg`, from one run unless several are listed. **Bold** figures miss their target. [The journal](field-runs.md) has the commits and the full reports.

**The figures were measured with release 0.4.0 or earlier, except where a section says otherwise.**

## Methods

Every network has round trips of 20 to 120 ms, and a full round of new data every 12 s. Real runs use [the shipped binary](../../docs/lab.md) on AMD EPYC virtual machines, whose tunnels use the same cores.
They count from one minute after a cold start. Simulated figures are from `colonnade-lab simulate`; at 6,000 members they are up to a quarter below the real ones.

## This release

No node is told its link's rate. The simulated figures are from `colonnade-lab simulate SCENARIO --scale 1`.

| `reference` with 6,000 members, three rounds on each of seeds 31 to 33 | Target | Result |
|---|---|---|
| p99; the median is 0.67 to 0.68 | 0.68 | **0.691, 0.698, 0.702** |
| The publisher's upload per round | 16 MB | 14.9 |
| Bytes received per useful byte | 1.12 | 1.06 |

| Simulated, one round of `scenarios/scale`; members and hubs | Target | Result |
|---|---|---|
| 6,000, with 0, 1, 4 and 10 hubs | 0.88 | 0.870, 0.875, 0.871, 0.855 |
| 6,000 and 40, with round trips of up to 300 ms | 1.0 | 0.97 |
| 24,000 and 160 | 0.74 | 0.71 |
| 24,000 and 40 | 0.88 | 0.85 |
| 50,000 and 40, [without the checker](fifty-thousand-members.md) | 1.0 | 0.89 |

| Simulated, with 1,000 members; ranges are over three seeds | Target | Result |
|---|---|---|
| Release to acknowledgement in `reference` | 0.78 | **0.82 to 0.84** |
| `fast-links`, which waits for the seal | 0.40 | **0.43 to 0.45** |
| `asymmetric` | 1.5 | 1.48, and **1.51** in a first round |
| `mass-failure` | 0.82 | 0.77 to 0.78 |
| `thin-columns`: that round; later ones | 1.25; 0.88 | **1.29 to 1.39**; 0.85 to 0.86 |
| `rebuild`: one full-custody node; none | 1.6; 5 | 1.46 to 1.48; 4.56 to 4.73 |
| `throughput/2mb`: 32 rows every 2 s | 0.55 | 0.545 |
| `throughput/8mb`: 64 rows a second, in one namespace | 0.95 | 0.90 |

The next table has 1,000 real members at [scale 8](../../docs/lab.md) with seven hubs. Eight members share each 4-core machine, which is about 40% busy during a round. The two releases [ran alternately](field-run-on-idle-hosts.md), and a fault's figure is the worse of its round and the next.

| Case | Target | This release | 0.5.0 |
|---|---|---|---|
| Healthy; the medians are 0.76 and 0.83 | 0.80 | **0.91, 0.92, 0.90** | 0.98, 0.97, 1.03 |
| 10% die 0.2 s after a release | 1.0 | 0.99, **1.12, 1.04** | 1.05, 1.20, 1.73 |
| A hub dies | 0.95 | 0.91, **1.08, 1.01** | 1.22, 1.03, 1.01 |
| A quarter is cut off | 1.1 | 1.01, 1.00, 0.98 | 1.24, 1.50, 1.29 |
| Six hubs die, with nearly all custodians of four columns | 1.4 | **1.75, 1.67, 1.74** | 1.96, 1.89, 1.99 |
| The worst of the next three rounds | 1.0 | **1.33**, 0.96, 0.95 | 1.29, 1.30, 1.24 |
| A member's CPU per round, core-s | 0.09 | **0.12 to 0.14** | 0.14 to 0.16 |

These are [lists](../decisions/namespace-index.md) and [backfills](../decisions/full-window-backfill.md) of generated histories, on real processes with 25 Mbit/s and a round trip of 60 ms:

| Case | Target | Result |
|---|---|---|
| `list` of 14 entries in 129,600 rounds; while the publisher is down | 5 s, 2 MB | 1.5 s, 0.23 MB; **5.5 s** |
| `list` of 6,822 entries: the first; all | 3 s; 30 s | 1.9 s; 8.9 s |
| A new member's share of its spare downlink with small; with full rounds | 85% | **82%; 83%**, and 92% after the first 10 s |
| Its live wait meanwhile, also with a hard disk | 1.1 | 0.90 |
| A full-custody node's backfill at 1 Gbit/s, with six cores and a memory file system | 600 Mbit/s | 610 to 625 |

## 6,000 real members

Rounds and links are at [scale 8](../../docs/lab.md). About 29 members share each 8-core machine, and the median machine is 62% busy during a round. The 40 full-custody nodes and two publishers have 6 cores each.
A fault's figure is that of its worst round, over the members that it did not hit.

| Case | Target | Real | Simulated |
|---|---|---|---|
| Healthy, five rounds; the real median is 0.79 | 0.85 | **0.94** | 0.80 |
| 10% die 0.6 s before a release, and return 10 s later | 1.0 | **1.13** | 0.84 |
| 10% die 0.2 s after a release | 1.0 | **1.30** | 1.00 |
| 10% lose power between rounds | 1.0 | **1.07** | |
| One hub slows; stalls; dies | 1.0 | 1.00; 0.99; 0.99 | 0.88; 0.90; 0.82 |
| A quarter of all nodes is cut off; returns | 1.2 | **1.29**; 1.08 | |
| The publisher fails over, with 24 s between releases | 0.9 | **1.03** | |
| 10% double their custody | | 1.02 | |
| 36 hubs die, with nearly all custodians of four columns; later rounds | 2.0; 1.1 | **2.16; 1.30** | 1.79; **1.32** |
| Release to acknowledgement, healthy | 1.0 | **1.05 to 1.12** | |

No check failed. Every live member accepted all 39 rounds. After all publishers and full-custody nodes and half of the member machines had died, new clients listed and fetched all 39 acknowledged references.
Much of a healthy round's tail is on a few machines.

| Cost, healthy | Target | Real |
|---|---|---|
| Peers of a member: median, most | 150, 250 | 124, **343** |
| Most peers of a hub; of a publisher | 1,500; 400 | 1,366; 387 |
| A member's CPU per round | 0.12 core-s | **0.16** |
| A member's memory: median, most | 100 MB | 82, **103** |
| A member's first 40 s, with two rounds | 2.5 MB, 2 core-s | **3.6 MB, 2.7 core-s** |

## Full-size rounds

244 members have a one-core machine and 25 Mbit/s each, and six hubs have 277 Mbit/s. The two releases ran alternately, for two or three measured rounds each time.

| Measure | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| p99 | 0.72 | **0.79, 0.78, 0.90** | 0.98, 0.80, 1.03 |
| Median | | 0.70, 0.70, 0.76 | 0.79, 0.70, 0.74 |
| A member's CPU per round, core-s | 0.15 | **0.23 to 0.25** | 0.24 to 0.29 |

The first run of 0.3.0 had a shorter warm-up, and the best runs of both are equal, so a gain is not established. In an earlier, similar run with 256 members, `gossipsub` took 3.28 to 3.38.

These scenarios are simulated with `--members 1000 --scale 1`:

| Scenario | Target | Result |
|---|---|---|
| `home-links`: waits within 1.5 floors plus 0.2 s | 99% | **91%** |
| `home-publisher` | 4 | 3.28 |
| `large-round` | 2.7 | 2.49 |
| `restart-churn` | 0.9 | 0.78 |
| `hostile` | 1.5 | 1.20 |

## Overload

At load 1, a healthy round needs the whole interval. **Goodput** is the share of the offered rows that are accepted within an interval. Each point is the median of three runs of real processes:
24 members for the links (`scenarios/links/load-*.toml`), and 64 on one core for the CPU (`scripts/cpu-load.py`). CPU loads assume 0.1 core-seconds per member and interval, about twice what these members need.

![Goodput and bytes against load](overload.png)

The links meet their targets: a goodput of 0.95 up to load 0.7, and 0.6 divided by the load above it.
On the CPU, goodput is 1.0 up to load 1.4. From load 2.5 to 3 on, the members' fixed cost fills the core, and goodput is zero. Rounds regain their size about three intervals after an overload.

| Case, simulated | Target | Result |
|---|---|---|
| A TCP upload beside some members (`links/household-upload`): p99 of all members; rounds in which an uploading one waits over 2 s | 2 s | 1.20 to 1.41; **4 of 60** |
| A link falls to a sixth beside a TCP download; an upload: [estimates within 30%](../decisions/congested-uplinks.md) after three rounds | All | **46 of 48; 36 of 48** |

## One node

| Measure | Target | Result | Method |
|---|---|---|---|
| Encoding 48 rows | 6.5 core-s | 6.2, **7.4**, 6.2 | `go test ./internal/format/commitment/kzg -bench .`, AMD EPYC |
| A full-custody node's verification per round | 0.6 core-s | **0.61, 0.62, 0.68** | The same |
| A member's interval without data | 0.03 core-s | 0.028, 0.030, **0.032** | `colonnade devnet --members 128 --blobs 0` |
| Rebuilding 48 rows | 3.5 core-s | 2.2 to 2.5 | The same, 8 rows times 6 |
| A new client's fetch of a round: share of 25; of 100 Mbit/s | 85%; 60% | **80%; 52%** | `go test ./internal/protocol/fetch -bench NewClient`, simulated |
| Acknowledging 1 kB behind 100 MB | 13.5 s | 12.4 | [Processes on one machine](../decisions/fair-sharing.md), with 0.3.0 |
| `GET /v1/data` from a node's own store | 200 MB per core-s | 270 to 345 | [Benchmark](../decisions/fetch-engine.md), with 0.3.0 |
| Opening a store of 129,600 rounds | 40 ms | 7 to 12 | `go test ./internal/store -bench FullWindow`, with 0.3.0 |
