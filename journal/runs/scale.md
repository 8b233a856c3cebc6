# Running at full size

Real processes on virtual machines with 8 cores (AMD EPYC, shared hosts), one `colonnade-lab host` each. Traffic between machines went through
tunnels that use the machines' own cores and add 1 to 4 ms. Current figures are in docs/performance.md.

The tag `baseline` is 23347ea, the first commit at which a devnet met all its acceptance checks, with `gossipsub`. The tag `baseline-lab` is 2f0cb4a. Packages were
written in parallel, so both already contain `pull` and `forest`, unused by default.

## Getting the lab to work across machines

- The first run, 48 members on 6 machines with an MTU of 1,500, accepted almost nothing. The guess was a slow network, but a UDP echo test carried 500 Mbit/s without loss.
  The emulator sends a burst as one datagram, and QUIC sets the don't-fragment option, so every burst was refused. It now allows fragmentation. Later runs used an MTU of 60,000 between
  machines, to save CPU; the emulated links keep theirs at 1,500.
- With hubs on machines shared with members, 128 members at full size had a p99 of 1.32 s and those machines were 97% busy. With a machine each (`--dedicated`), 80 members had 1.10 and 0.92 s in two runs.
- Overloaded machines made the protocol collapse; see [dissemination.md](../decisions/dissemination.md#fixed-timeouts-made-overload-permanent).

## The baseline without distortion

One machine could not run `baseline-lab` undistorted ([lab.md](../decisions/lab.md#the-baseline)), so it ran on 13: 256 members, scale 8, `sha256`, the busiest machine at most 81% busy. The histories were checked with the later checker.

| Scenario | p50 | p99 | Bytes per useful byte | Violations |
|---|---|---|---|---|
| `reference`, three runs | 3.12, 3.07, 3.15 s | 4.70, 4.69, 4.73 s | 6.39, 6.19, 6.42 | 0 |
| `mass-failure` | 2.97 s | 4.28 s | 5.94 | 0 |
| `home-publisher` | never | never | 1.50 | 719, the listed ones of promise 1: 747 of 768 waits did not end |

## 6,000 members

6,041 processes on 211 machines (1,588 cores), scale 8, `sha256`. The publisher and each full-custody node had a machine, 25 of them with 4 cores. The busiest machine was over 85% busy in
nearly every round, so these latencies are distorted.

### The cold start did not finish

| `reference` | Cold start | p99 per round | Slowest | Queue drops | Violations |
|---|---|---|---|---|---|
| First run | Not within 65 s | 2.26, 1.97, 1.93, 1.86 | 11.9 s | 647,000 | 0 |
| The overlay waits for 95% of the directory | Not within 65 s | 1.92, 1.86, 1.76, 1.71 | 45.8 s | 845,000 | 5 |
| The changes below | 46 s | 1.60, 1.24, 1.19, 1.21 | 2.1 s | 36,000 | 0 |

The first guess was that hot spots were the whole problem: members chose peers from the first records that they saw. Waiting took the mean from 209 peers to 145, but exposed the real cause,
since a member without a directory now had no peers at all. Five members accepted the first round only after 36 s, which breaks promise 1; `mass-failure` on that commit had five such violations too.

- A member bootstrap node has 3 Mbit/s at this scale and served up to 384 joiners 256 KiB each, in turn. Every answer timed out, and a partial answer was discarded. A joiner now asks for 4 KiB from
  random buckets, and gets the rest from the peers that those records name.
- A node pulled once from every peer whose summary showed an unknown digest, however old the summary, with up to 48 KB of fingerprints. It now renews the summary first, and skips peers that are behind.
- One full-custody node that joined late changed every tree's hub. The old connections stayed open for two minutes, and filled the limit of 2,048. Holds now expire after 17 s, and the limit is 4,096.

These three, and the handshake budget of [slow-links.md](../decisions/slow-links.md), were measured only together.

### Four full-custody nodes for 4,642 members

In `thin-columns` the rounds after the failure stayed at 4.1 to 4.3 s, where the simulator had predicted 1.2 s. A surviving node used 114 core-seconds and received 8 MB of control messages in 6 rounds: every member
had connected to the survivors and asked them about every late chunk. Members now do not replace lost full-custody nodes, and ask the survivors only for what members do not offer. That change was checked in the simulator only,
at 1,500 members (round after the failure 1.61 s before, 1.39 s after), because no machine time was left for another run at this size.

### A forgotten request

`custody-change` had one violation. A joining member was asked for the verdict of an old round before it had any header, dropped the request, and stayed `pending` until it was asked again.
It now keeps such requests. A test reproduces the case; the 6,000-member run was not repeated.

## The simulator against these runs

| Run | Processes p50 / p99 | Simulation p50 / p99 | Difference |
|---|---|---|---|
| 512 members, scale 1, `kzg` | 0.908 / 0.988 s | 0.731 / 0.817 s | -19% / -17% |
| 6,000 members, scale 8, `sha256`, without the first round | 0.92 / 1.21 s | 0.81 / 0.87 s | -12% / -28% |

That misses the aim of 15%. In a traced run with 80 members, the hubs had half of a round after 0.2 s and the publisher needed 0.23 s for 90% of its chunks, about twice what its link allows, so the
tunnels and the hubs' CPU are the likely cause. The simulator's costs were not raised to match, because they would then describe these machines and not the reference network.

## An hour of churn

At 3f58d20, the members that never restarted had a mean of 40.3, 40.3, 40.3 and 40.4 MB, and 298, 299, 298 and 299 goroutines, in minutes 5-10, 15-20, 30-35 and 55-60. One of about 41,000 reads
found its member unreachable, 2.6 s after a pause of 10 s ended. All of a paused member's peers redial it at once, on a 1 Mbit/s link, which matches the fault in [slow-links.md](../decisions/slow-links.md), but that was
not confirmed, and the hour was not repeated after that fix.

## The sweep

At b2e0884, 999 of 1,000 schedules passed; seed 835 is in [simulator.md](../decisions/simulator.md). After its fix, at bab813e, all 1,000 passed. Seed 998 had missed promise 5's 12 s by 0.27 s at an earlier commit,
and passes now without a change aimed at it.

## 1,000 processes on one machine

Six attempts on a machine with other load failed ([lab.md](../decisions/lab.md)). On an idle one, at 8c19f5e, `reference` passed at the first attempt at scales 48 and 24, and so did `restart-churn` with 500 members, which had had 12 read timeouts before.

## 6,000 members again, on a third of the cores

The second series had 101 machines with 520 cores, at scale 16, because little machine time was left. A rehearsal with 480 members on 8 machines took 9.6 s for its first round, which led to the change in
[dissemination.md](../decisions/dissemination.md#the-median-came-too-late); the next one took 5.6 s. The first round is still 1 to 1.5 s slower than later ones on such machines.

At 73054ff, `reference`, `mass-failure`, `restart-churn` and `custody-change` had no violation. `thin-columns` had six, all of promise 1: four members had not accepted a round 36 s after its release.
There were two causes.

### Every member dialed the same cover members

About 1% of the members took 30 s, and the worst of them had 28,000 to 38,000 queue drops each. Their number, their traffic and a few `ColumnsAvailable` messages suggested the stripe rebuilders, so the first fix delayed and spread stripe requests.
In the simulator, with the machines modeled, that changed nothing. But its slowest member was the same one as in the real run, and was cut off 2 s after the release, before any stripe request. Logging who dialed it
showed 1,000 dials from the overlay's maintenance: a member dialed another cover member at each pass until four had *connected*, and the first thin column took all its dial slots.

| `simulate scenarios/thin-columns.toml --members 6000 --scale 16 --scheme sha256 --host-count 101 --host-cores 4 --host-delay 1ms --tunnel-cpu 30us --single-threaded-members` | p99; slowest of that round | Queue drops | Violations |
|---|---|---|---|
| 73054ff | 16.2; 20.7 s | 636,000 | 1 |
| The retries below, and stripe requests wait while replies are late | 16.1; 21.1 s | 635,000 | 1 |
| And stripe requests spread by the rebuilder's link (not kept) | 16.1; 21.1 s | 635,000 | 1 |
| And cover dials spread over 2 times the handshakes' budget | 6.4; 9.5 s | 54,000 | 0 |
| 4 times (kept) | 6.4; 9.6 s | 54,000 | 0 |
| 8 times | 6.3; 17.6 s | 53,000 | 0 |

The wait for stripe requests was kept because, with 3,000 members and 3 cores, it and the retries took the worst member's downlink drops from 369 to 33 a round. At scale 1 with 600 members nothing changed.

### Retries asked the same four members

Three of the four had almost no drops, and about 300 bytes of refusals: four for each attempt. An attempt tries four members, connected ones first, and a retry dialed only custodians, which were dead. A member whose connected cover members
all lacked the round never found another. That is inferred from the byte counts; `TestRetriesReachACoverMemberThatIsNotConnected` reproduces such a state. A retry now also dials a cover member, and prefers sources that have not refused.

| `thin-columns`, 6,000 processes | That round's p99; slowest | Next round's p99 | Queue drops | Violations |
|---|---|---|---|---|
| 73054ff | 30.6 s; never | 19.1 s | 1,748,000 | 6 |
| d9afb15, on other machines | 10.5 s; 21.3 s | 5.9 s | 20,000 | 0 |

No machine time was left to repeat the other four scenarios at this size.

### Left

- Hubs are dealt modulo the list of full-custody nodes, so one that joins moves almost every tree once. A bounded-load rendezvous hash would avoid that, but released nodes would then disagree about the hubs.
- Under overload the publisher sends 7 to 19 copies of a round.
- A joining member needs up to 22 s for its first round at scale 16. It first downloads the directory over 1.56 Mbit/s.
- The first round at scale 8 is fixed in the simulator (1.09 to 0.86 s). With 256 processes on one machine it took 1.06 to 1.27 s at d9afb15. On another machine, at 9e32510, five runs took 0.90 to 1.08 s,
  and it was the slowest round in none of them. Such a machine is about 85% busy, so these runs cannot settle it. Keeping the stores in memory made no consistent difference.

## New seeds

Seeds 1 to 1,000 of the sweep had been used throughout development, and passed. Of seeds 1,001 to 4,500, nine failed:

| Seeds | Cause |
|---|---|
| 1206, 1352, 3359, 4307 | The product: [late headers](../decisions/safety-gaps.md#late-headers) |
| 2675, 3705 | The product: [a stalling rebuilder](../decisions/stripe-rebuild.md#hedging-a-rebuilder) |
| 1808 | The simulated publisher forgot, at its restart, to reveal a withheld round. |
| 2713 | The checker took a node that had left for running, after a pause scheduled for it ended. |
| 2696 | The schedule kills the publisher before the first release, so the run fails for lack of traffic. It still does. |

So a sweep over familiar seeds says little. A check of new code should include seeds that no earlier run used.
