# Overload of the CPU

## The problem

With 64 real members on one busy core, 0c6ec55 did more work the less time it had, and did not recover after a pause of half the members.

## Method

`scripts/cpu-load.py` runs 64 real members at scale 8 with `sha256` and emulated 25/25 links, pinned to one core, of which a real-time process takes a share.
The publisher and two full-custody nodes run on other cores. Stores are on tmpfs. Loads are nominal: they assume 0.1 core-seconds per member and interval.

**The host was saturated by other work throughout.** A healthy member's real cost varied from 0.06 to 0.14 core-seconds with it, so the real load was 0.6 to 1.4 times the nominal one.
Each pair below therefore ran at the same time on neighboring cores. Compare within a row, not between rows.

## Results

Rows with * include the later hedging of [stragglers](stragglers.md) and the event loop's cheaper timers. Times are the worst round's p99, in seconds.

| Load | Goodput, 0c6ec55 | New | Bytes per useful byte, 0c6ec55 | New | Time, 0c6ec55 | New | Violations, 0c6ec55 | New |
|---|---|---|---|---|---|---|---|---|
| 0.27, on two cores | 1.00 | 1.00 | 1.20 | 1.20 | 1.00 | 0.97 | 0 | 0 |
| 0.53 | 1.00 | 1.00 | 1.42 | 1.26 | 3.8 | 3.1 | 0 | 0 |
| 0.7 | 0.19 | 1.00 | 3.94 | 1.25 | never | 4.6 | 203 | 0 |
| 0.7 | 1.00 | 1.00 | 1.55 | 1.22 | 11.4 | 5.0 | 0 | 0 |
| 0.7 * | 1.00 | 1.00 | 1.40 | 1.32 | 5.4 | 3.0 | 0 | 0 |
| 0.7 from the launch * | 1.00 | 1.00 | 1.44 | 1.27 | 8.6 | 5.0 | 0 | 0 |
| 1 | 0.91 | 1.00 | 1.94 | 1.24 | 18.5 | 12.0 | 1 | 0 |
| 1 * | 1.00 | 1.00 | 1.48 | 1.33 | 4.7 | 5.7 | 0 | 0 |
| 2 | 0 | 0 | 0.63 | 0.77 | never | never | 573 | 359 |
| 4 | 0 | 0 | 0.12 | 0.08 | never | never | 551 | 512 |

Two more runs like those with * at load 0.7 took 1.32 and 1.35 bytes, so the target of 1.3 is narrowly missed. The added bytes are duplicate chunks.
From load 2 on, the ratio is below 1 because most of the data never arrived.

Recovery, as the p99 of the rounds released after a fault of 30 s. The second round before the fault took 1.7 to 2.8 s, and 4.3 and 6.2 s in the two runs of 0c6ec55 with load 4.

| Fault | Version | Rounds 1 to 5 after it | Violations |
|---|---|---|---|
| Load 4 | 0c6ec55 | 54, 43, 24, 15, 4.7, with 1 to 3 of 6 rows | 377 |
| | New | 8.0, 2.8, 2.8, 2.8, 2.6 | 130 |
| Load 4 * | 0c6ec55 | never, never, 32, 26, 15, with 1 to 3 rows | 468 |
| | New | 5.2, 2.4, 2.2, 2.4, 2.2 | 125 |
| Half pause | 0c6ec55 | 88, 75, 61, 53, 41 | 270 |
| | New | 34, 16, 5.0, 3.5, 2.7 | 17 |
| Half pause * | 0c6ec55 | 31, 22, 7.7, 6.1, 3.4 | 17 |
| | New | 6.8, 1.6, 2.4, 2.6, 2.2 | 0 |

The 130 violations are timeouts of the HTTP API and deadlines of the first round under load 4, when a member's event loop ran a few times per interval.
During a pause, the new version's other half waits for the seal, and 0c6ec55 accepts without one.

## The loops, and what each change gains

A node takes the lateness of its timers as its lag. Its socket has no measurement of its own: a process that is not scheduled reads neither.
The lag decays per timer and not with time, so one pause is forgotten within about a second, and starvation is not.
Counts are per member and interval. Each comparison is one simultaneous run per side, unless it says otherwise.

| Change | Without | With |
|---|---|---|
| The budget for optional work, and all else that tests for overload, at load 1 | 2.36 bytes, 0.096 core-s, 120 probe packets, 68 pings | 1.36, 0.069, 3, 10 |
| Of that, rare probes once rounds overload the node, at load 0.7 | 1.63 bytes | 1.24 |
| Timeouts that leave out the node's lag, at load 1 | 1.31 bytes, 1 suspected peer | 1.36. No gain in a steady load; a paused node needs it to keep its connections. |
| Datagram timeouts postponed by four times their lateness, at load 1.4 | 638 timeouts and 5 fallbacks to QUIC in 100 s; p50 of the sixth round 27 s | 245 and 0; 18 s. No gain at load 1. |
| Temporary custody ends when the custodians are back; consecutive runs | 19 columns and 230 watches three rounds after a pause | 16 and 14, in a smaller round |
| The newest round first | p99 of 20 s in the first round after a pause | 15 s |
| Standing watches, in simulated `hostile` with 300 members | 325 `ChunkControl` messages | 233 |

Backfill no longer joins a round that is progressing: only a missing chunk counts as progress, and the stall time grows with the queueing delay.
In steady loads up to 1, it fetched 0 to 2 chunks per member and interval.

## Cost elsewhere

Simulated with 300 members and one seed, before and after the budget, the lag and the standing watches. No run had a violation.

| Scenario | p99, s | Bytes per useful byte |
|---|---|---|
| `reference` | 0.930 to 0.937 | 1.302 to 1.301 |
| `mass-failure` | 0.944 to 0.956 | 1.308 to 1.307 |
| `thin-columns` | 1.613 to 1.521 | 1.458 to 1.426 |
| `hostile` | 1.252 to 1.276 | 2.376 to 2.387 |

On a later tree, switching off the lag, the budget and the early end of temporary custody changed no p99 by more than 8 ms. Simulated nodes rarely lag, so this says little about densely packed real ones.

## What failed

- The first runs kept the stores on the host's busy disk. 0c6ec55 collapsed in nearly all, and the new version still had a goodput of 0.46 at load 0.7 although its chunks arrived in time, probably because of slow fsyncs. Those runs are not in the tables.
- Refusing probes only while the lag was high made them fill the time between rounds instead. Holding back the first probes too left nodes unmeasured, and lowered the goodput from the launch from 0.99 to 0.93.
- With one limit for all optional work, pings can take each credit before a dial has enough. Periodic work now leaves half.
- Free dials up to 48 connections did not shorten the recovery from a pause. Nor did that together with leaving old headers to backfill.
- Delaying stragglers' hedges by four times the queueing delay saved 0.02 bytes per useful byte, and was slower in most rounds.
- At load 1.4, goodput stayed 0 even with rounds of one row. In a profile without the postponed timeouts, the Go runtime's monitor thread took 27% and the event loop 7%. Smaller rounds do not lower such costs.

# Starved nodes

This continues the work above, from commit 875f754.

## The problem

On a calmer host, that commit kept its goodput at load 1.4, and had none at load 2, with 633 and 801 violations. A pause of half the members at load 1 left 100.
The tools were `perf record -g` on the members' core, and a build that counted every timer, message, job and packet per interval.

A healthy member used 65 ms per interval: 24 in the event loop, 14 reading packets, 9 in the scheduler, 5 in jobs, 3 in QUIC and 3 in the runtime's monitor thread.
The lab's own parts were about 2 ms in the link emulator's code and 1.5 ms for its HTTP probes. The emulator also wakes a member a second time for each isolated packet, which was not measured.
**Nominal load L leaves a member 100/L ms per interval, so that member's real load was 0.65 L.** The real-time process also cuts the rest into pieces: at load 4 a member runs
for 0.5 ms about three times a second, each time with cold caches.

## The loops

A node with four separate stalls of over 100 ms within 15 s is now starved. The earlier flag decays with each timer, and was set in at most a seventh of the steps at load 0.53.
Counts are per member and interval. Unless a row says otherwise, it compares single consecutive runs with a warm-up of 60 s, between which other rows changed too.
Other work on the host moved a member's cost by a third from minute to minute, so the counts are better evidence than the times.

| Loop | Change | Before | After |
|---|---|---|---|
| The monitor thread polls every 10 ms or less while a descheduled thread holds the processor, and preempts its goroutine each time. | A timer slack of 100 ms. Alone, at load 2. | 14 of 50 ms; p50 of the first round 66 s | 2.7 ms; 19 s |
| | 600 ms. Alone, with 700 ms, in two simultaneous pairs at load 2.4. | Goodput 0.21, 0.02 | 0.50, 0.58 |
| Hedges were free between two stalls. | The budget applies while starved. | 105 to 111 chunks for 96, at load 0.53 | 99 to 101, at load 0.7 |
| The publisher repeats its requests for attestations, receipts and votes, and each costs signatures. | Retries follow the reported sampling time. A starved member answers one attestation request per interval. | 15 to 36 such requests at load 2 | 0 to 6, after the first round |
| Probes on the stream wake QUIC, which retransmits them. | A starved node probes every 12 s, and skips the search for black holes. | 26 to 69 at load 2 | 1 to 11 at load 2.3 |
| Peers retransmit to a paused member every second, and it reads all of that when it resumes. | A starved node backs off to 8 s. | 361 timeouts | 47 |
| Peers close the paused members' connections, and then lack the time for handshakes. | A starved node waits for 80 s of silence. | 34 of 66 peers stay | 57 or more, before the transport's timeout was doubled too |
| Each column that arrives after 2 s is stored by itself, with further jobs. | The delay grows with the stalls. | 67 to 75 jobs at load 2 | 44 to 51 |
| The runtime collects after two minutes, which costs a starved member as much as a round. The budget refilled while the node did not run. | A memory limit replaces `GOGC` until the next collection. The budget refills by running time. With the 12 s above, simultaneous at load 2. | Goodput 0.08, 167 violations | 0.48, none |
| API calls had one chance in three per turn of the event loop. | They go first. | 53 timeouts at load 2, 5 after a pause | None in the next runs |
| Periodic timers were due again after every event. | Up to 32 waiting events overtake timers that are over 100 ms late. Measured with 64, at load 3. | 1 to 5 chunks handled | 8 to 26 |
| Each step sent 10 ms of the uplink, however rarely steps ran. | 50 ms. Alone, simultaneous at load 1.6. | p99 5.5 to 11 s; 47 ms | 3.5 to 6.4 s; 36 ms |
| A stalled member took its pauses for a withheld round, or reported after the publisher's decision. | It subtracts its stalls, reports earlier, and counts unfinished rounds. | 6, 6 and 6 rows at load 4 | 6, 1 and 1, or 6, 6 and 1 |

The timer slack is set with `syscall.AllThreadsSyscall`, which needs no privilege but fails in a program that is linked with cgo. Releases are not.
It is used only on one processor, and ends if the kernel reports no run delay, because an fsync then keeps the processor and causes stalls by itself.

## The socket's lag

No timer is due while a probe's burst arrives, so a stall then went unnoticed. The socket now reads the kernel's timestamps, and the wait of the oldest packet counts as lag.
A probe that met any lag cannot give a low rate, not even as a first result. With load 1 from the launch, all 64 downlinks of 3.1 Mbit/s were estimated at 3.0 to 3.9, against 2.8 to 3.6 without that last rule.
With load 1.4 from the launch, half stayed unmeasured either way, and the lowest estimate was 1.5 against 1.1. A late peer can still spread a first burst.

## What failed

- **Making the reader yield** while the socket had a backlog, as against receive livelock, was meant to shorten the API's waits. Unread acknowledgments then caused retransmissions, and some members never caught up: 89 violations after a pause instead of 4.
- `SCHED_BATCH` and a time slice of 10 ms gained nothing, with or without the timer slack. A slice of 100 ms for the monitor thread alone saved 4 of its 14 ms.
- Letting backfill run during a late round on an overloaded node delayed both: the missed rounds took 6 s longer after a pause.
- The API's timeouts were first blamed on accepting the connection. Timestamps showed that this took under 2.5 s, and the wait for the event loop the rest.

## The curve

Commit 8248f18, built without cgo, ran against 0c6ec55 with the script's defaults: 64 members, a warm-up of 100 s and 8 rounds. Each case has three runs with different seeds, and
both versions ran at the same time on neighboring cores. Up to 16 networks ran at once. Their labs, publishers and full-custody nodes shared four further cores, which were 80% busy in one sample.
Other processes also used some of the cores during the first run of every case except load 0.53 and the pause at load 1, and for 35 s of the next batch.

| Load | Version | Goodput | Bytes per useful byte | Violations | Worst p99, s | CPU per interval, ms |
|---|---|---|---|---|---|---|
| 0.27, on two cores | 0c6ec55 | 1.00, 1.00, 1.00 | 1.28, 1.20, 1.20 | 0, 0, 0 | 9.1, 1.5, 1.4 | 106, 83, 94 |
|  | New | 1.00, 1.00, 1.00 | 1.30, 1.28, 1.26 | 0, 0, 0 | 1.4, 1.6, 1.4 | 81, 72, 79 |
| 0.53 | 0c6ec55 | 1.00, 1.00, 1.00 | 1.33, 1.35, 1.34 | 0, 0, 0 | 6.0, 3.5, 4.7 | 88, 94, 97 |
|  | New | 1.00, 1.00, 1.00 | 1.24, 1.24, 1.25 | 0, 0, 0 | 1.9, 1.9, 1.8 | 53, 54, 56 |
| 0.7 | 0c6ec55 | 1.00, 1.00, 1.00 | 1.45, 1.38, 1.47 | 0, 0, 0 | 8.9, 4.7, 12 | 103, 90, 104 |
|  | New | 1.00, 1.00, 1.00 | 1.23, 1.19, 1.19 | 0, 0, 0 | 3.9, 2.6, 2.2 | 60, 43, 46 |
| 1 | 0c6ec55 | 0.35, 1.00, 0.67 | 2.33, 1.84, 1.94 | 187, 0, 81 | never, 11, never | 99, 96, 98 |
|  | New | 1.00, 1.00, 1.00 | 1.20, 1.19, 1.19 | 0, 0, 0 | 4.8, 3.6, 3.9 | 53, 44, 44 |
| 1.4 | 0c6ec55 | 0.00, 0.00, 0.00 | 2.09, 1.89, 1.67 | 763, 719, 736 | never, 134, never | 70, 71, 70 |
|  | New | 1.00, 1.00, 1.00 | 1.22, 1.21, 1.22 | 0, 0, 0 | 16, 6.3, 6.3 | 51, 40, 43 |
| 2 | 0c6ec55 | 0.00, 0.00, 0.00 | 0.82, 0.82, 0.81 | 768, 716, 803 | never, 125, 147 | 50, 50, 49 |
|  | New | 0.41, 0.88, 1.00 | 1.41, 1.24, 1.24 | 11, 0, 0 | 38, 12, 8.6 | 46, 36, 40 |
| 4 | 0c6ec55 | 0.00, 0.00, 0.00 | 0.11, 0.13, 0.10 | 731, 785, 769 | 126, 159, never | 25, 23, 24 |
|  | New | 0.00, 0.00, 0.00 | 1.11, 0.99, 0.94 | 621, 612, 636 | never, never, never | 25, 23, 24 |

| Fault of 30 s | Version | p99 of the round before, s | p99 of the three rounds after | Their rows | Violations |
|---|---|---|---|---|---|
| Load 4 | 0c6ec55 | 2.4 | 47, 22, 14 | 3, 1, 2 | 338 |
|  | 0c6ec55 | 2.4 | 57, 46, 19 | 3, 1, 1 | 362 |
|  | 0c6ec55 | 2.3 | 57, 46, 23 | 3, 1, 1 | 433 |
|  | New | 1.6 | 0.9, 1.4, 2.0 | 2, 6, 6 | 5 |
|  | New | 1.5 | 0.7, 1.5, 1.8 | 1, 6, 6 | 4 |
|  | New | 1.4 | 0.6, 1.5, 1.5 | 1, 6, 6 | 1 |
| Half pause at load 0.7 | 0c6ec55 | 8.6 | never, never, 60 | 6, 6, 6 | 247 |
|  | 0c6ec55 | 3.0 | never, 60, 46 | 6, 6, 6 | 246 |
|  | 0c6ec55 | 2.9 | 83, 70, 57 | 6, 6, 3 | 240 |
|  | New | 2.7 | 9.8, 1.9, 1.9 | 6, 6, 6 | 0 |
|  | New | 2.2 | 6.0, 1.8, 1.9 | 6, 6, 6 | 0 |
|  | New | 1.7 | 6.6, 2.4, 2.0 | 6, 6, 6 | 0 |
| Half pause at load 1 | 0c6ec55 | 26 | never, never, 67 | 2, 3, 4 | 302 |
|  | 0c6ec55 | 14 | 97, 83, 72 | 6, 6, 3 | 359 |
|  | 0c6ec55 | 3.4 | never, never, 26 | 6, 6, 6 | 177 |
|  | New | 3.0 | 15, 2.3, 3.0 | 6, 1, 6 | 0 |
|  | New | 2.5 | 22, 4.6, 3.3 | 6, 1, 3 | 0 |
|  | New | 2.9 | 13, 1.0, 1.8 | 6, 1, 6 | 0 |

The new version's violations after load 4 are all HTTP requests that exceeded 10 s. In five earlier runs of nearly the same code on a busier host, that case had 1 to 115 violations.
At load 0.27 no member is starved for long, and the new version receives more bytes than 0c6ec55.

## What remains

- A member needs about 32 to 40 ms per interval with rounds of one row, including its votes and the lab's probes. **That fills the core at a nominal load of 2.5 to 3**, and goodput is zero from there on.
  At load 2.4 it was between 0 and 0.58, depending on the host's other work. Only a longer interval would lower that cost.
- Members now need about half of the nominal 100 ms, so the nominal load 2 is a real load of about 1. The range in which smaller rounds help is narrow, because a round of this scale has only 6 rows.
- The round in which an overload begins has its full size, and can miss its deadlines.
- After a pause at load 1, the next round but one has a single row, which is fewer than necessary.
