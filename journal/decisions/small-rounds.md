# A member's CPU time in small rounds

This continues [member-cpu.md](member-cpu.md) and [kzg-vectors.md](kzg-vectors.md).

## Problem

A round of 6 rows has as many chunks, messages and batches as one of 48, so it cost a member nearly as much: 0.17 to 0.26
core-seconds against 0.24. The targets were 0.12 for such a round, 0.15 for a full one, and 0.03 for an interval without data.
In a profile of 64 members, verification was half of the round and the rest was spread over packets and wake-ups.
**The changes below save about an eighth. They do not show that any of the targets is met with 130 peers.**

## Method

Real processes ran with `GOMAXPROCS=1` and `kzg` on a 32-vCPU EPYC virtual machine with IFMA, at load averages of 140 to 400. Times there vary by
half from round to round. So members of **one network ran different builds**, and the figures compare those groups in the same rounds.
Simulations are of `reference` at scale 8 with configured rates, seed 1 and 3 rounds, unless stated.

## Roofline at scale 8

| Work | Count | ms |
|---|---|---|
| Cells, in two batches | 96 | 8 |
| Further batches: one for each relayed chunk, at 1 ms | 8 | 8 |
| Sent packets: 192 of chunks, about 118 of control messages and 166 acknowledgments, in the kernel | 476 | 11 |
| Wake-ups and reads, in the kernel and the scheduler | about 400 | 10 |
| Sum | | 37 |

Packets were counted in a simulation of 750 members. The kernel's times are from a machine with 30 of 1,500 real members, before
the cached margins and the prefaulting below. There the second of a round cost 92 ms: KZG 29, sending 16, receiving and decoding 19, the state machine 14 and
the scheduler 7. Page faults within those were 8. Caches are cold after each wake-up, so KZG takes 1.7 times as long as in a benchmark.

## What each change gains by itself

**Timers on a timerfd.** A runtime timer wakes the scheduler twice and the monitor thread twice. Medians of 30 members each, for one interval, with the link emulator:

| | Context switches | ms |
|---|---|---|
| Runtime timers | 1,135 | 177 |
| The event loop's on a timerfd | 1,007 | 170 |
| **And the datagram path's** | 857 | 165 |

The monitor thread now sleeps until the next system call or runtime timer, at most a second, and preempts nothing until then.

**Batches** are limited to 96 cells instead of 12 chunks. Alone, that delayed the certificate, because the custody's last chunks waited for a
batch to fill. Verifying them at once more than repaid it. Simulated, 450 members:

| | Batches of a member | Of a hub | p99 | Certificate |
|---|---|---|---|---|
| Before | 16.7 | 115 | 0.803 s | 0.716 s |
| 96 cells, and one tail batch | 12.4 | 78 | 0.804 s | 0.738 s |
| **And a batch at the last custody chunk** | 12.7 | 78 | 0.801 s | 0.670 s |
| The bold row, and waiting while the uplink has a backlog (rejected) | 11.1 | 77 | 0.802 s | 0.668 s |
| The second row, and 40 ms between batches (rejected) | 9.9 | 78 | 0.807 s | 0.752 s |

With 256 members, the p99 went from 0.722 to 0.720 s at full size, from 0.842 to 0.843 s in `mass-failure`, from 1.772 to 1.778 s in `asymmetric`
and from 1.318 to 1.333 s in `hostile`. Waiting for the backlog saved 2 ms and cost `asymmetric` another 15 ms.

**Arithmetic.** Milliseconds per round, the best of five in each of three simultaneous runs:

| IFMA | 96 batches of one cell | 12 of 8 cells | Full-size member | Full-size hub |
|---|---|---|---|---|
| Before | 157, 166, 198 | 21, 24, 27 | 60, 65, 79 | 277, 359, 488 |
| Shared doublings and tables | 116, 149, 198 | 18, 19, 24 | 66, 67, 80 | 318, 319, 338 |
| **And the pairing on vectors** | 86, 103, 123 | 15, 17, 17 | 45, 46, 48 | 246, 253, 289 |

The pairing went from 0.79 to 0.84 ms to 0.32 to 0.39 ms. Six lanes hold the coefficients of Fp12 over Fp2. One assembly routine sums products
of permuted lanes with a single reduction, and tables of lane indexes turn it into each formula. Its results are compared with `gnark-crypto`'s.
By operation count AVX2 would gain nothing, so it keeps the library's pairing. With AVX2 the other change is within the noise, and the simulator's costs, which model such a CPU, stay.

**Margins.** Each health check walked the directory on the event loop: 10 ms per interval at 1,500 members, and growing with their number.
The result is now kept until the directory, the committee or the set of failed members changes. The gain was not measured at that size.

**Prefaulting.** Before a collection between rounds, a member fills its heap nearly to the goal. Two groups of 24 members, rounds 4 to 13, one run for each margin:

| | Page faults during those rounds | Most resident at the end |
|---|---|---|
| Without | 2,796; 2,605 | 49 MB |
| To 6 MiB below the goal | 1,233 | 50 MB |
| **To 3 MiB below it** | 468 | 55 MB |

A fault is cheap on this host, and its CPU times show no gain. The gain is expected where the hypervisor must supply each page, as in
the profile above, and was not measured there. It costs a further collection whenever the goal rises.

## Timers, batches and arithmetic together

The shipped binary behind `tbf` queues, in three rounds. The newer build also has unrelated commits. Means, in ms:

| | The round's 2 s, before | After | The other 10 s, before | After |
|---|---|---|---|---|
| 64 members, scale 8 | 113, 105, 88 | 102, 92, 77 | 42, 54, 36 | 33, 46, 30 |
| 48 members, full size | 163, 137, 132 | 153, 135, 116 | 76, 111, 63 | 80, 119, 54 |

These are the first two minutes of a network, with dials and link probes between the rounds.

## Not taken, and wrong guesses

- **Delayed acknowledgments.** They are a third of the packets, but consecutive messages come from different peers, so a short delay would merge few.
  A delay beyond the round would also postpone the repair of a wholly lost chunk, and the samples of the round trip. It was not built.
- **One grid for the periodic timers** would remove about 30 of 400 idle context switches, by count. It was not built.
- The scavenger was suspected of the page faults. They stop after the second collection, so they are the heap's first growth.
- The first prefaulting ran only at the first collection, and gained nothing: the heap's goal rises after that one.
