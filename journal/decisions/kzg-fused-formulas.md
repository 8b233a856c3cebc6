# Fused curve formulas, and what is left of a member's CPU time

This continues [kzg-vectors](kzg-vectors.md), [kzg-encoding](kzg-encoding.md) and [member-cpu](member-cpu.md), and supersedes their figures for IFMA.

## Problem

The targets were 30% less CPU per MB on the publisher, a hub and a member, and 0.09 core-seconds for a member's round of 48 rows.
**With AVX-512 IFMA, KZG is 26 to 51% cheaper, and the publisher meets its target. Hubs and members miss theirs, and without IFMA the arithmetic gained nothing.**

## Method

- **Zen 5:** a shared 32-vCPU EPYC with IFMA, at load averages of 45 to 115. Old and new ran at the same time. There are no cycle counters.
- **Zen 3:** a quiet 32-vCPU EPYC with AVX2 only. Old and new alternated. The third new run waited 138 s for the hypervisor.

Old is 681190e4 and new is db007753. Process figures therefore include other changes of that period: attestations with a MAC, fewer link probes and the new planner.
All are real processes with `kzg`, three runs each.

    go test ./internal/format/commitment/kzg -run '^$' -bench 'Verify|EncodeRow|Rebuild'
    colonnade devnet --members 16 --blobs 48      # /proc/PID/task/*/schedstat over 3 or 4 intervals, after the third round
    colonnade-lab run scenarios/reference.toml --members N --scale 1     # 5 rounds, with a settle of 12 s

## Result

| ms, Zen 5, best of two | Old | New | `c-kzg-4844` in the new runs |
|---|---|---|---|
| Prove a row | 59, 64, 59 | **31, 31, 32** | 356, 314, 312 |
| Verify one chunk | 1.14, 1.24, 1.26 | **0.86, 0.80, 0.85** | 6.4, 5.7, 6.2 |
| Verify 16 columns | 18.5, 20.8, 18.0 | **10.6, 11.6, 11.1** | 114, 101, 102 |
| A member's round, 24 batches | 45, 51, 46 | **31, 29, 34** | |
| A hub's round, 96 batches | 251, 294, 256 | **167, 175, 173** | |
| Rebuild 64 columns of a stripe | 158, 160, 153 | **106, 110, 116** | |

| ms, Zen 3 | Old | New | `c-kzg-4844` in the new runs |
|---|---|---|---|
| Prove a row | 106, 122, 108 | 104, 100, 177 | 313, 299, 368 |
| Verify 16 columns | 49, 47, 46 | 46, 45, 81 | 141, 106, 111 |
| A member's round | 98, 96, 96 | 103, 95, 170 | |
| Rebuild 64 columns of a stripe | 369, 380, 389 | 420, 481, 532 | |

The last row ran beside two other benchmarks. With AVX2 on the Zen 5 it went from 389, 365 and 364 ms to 359, 345 and 327, so a regression on the Zen 3 is neither shown nor excluded.

| Whole process | Zen 5, old | New | Zen 3, old | New |
|---|---|---|---|---|
| Publisher, ms per MB | 551, 562, 578 | 317, 352, 336 | 1,235, 1,209, 1,123 | 1,122, 1,080, 1,264 |
| Hub, ms per MB | 84, 82, 78 | 64, 66, 65 | 169, 154, 175 | 138, 129, 155 |
| Member, ms per MB | 18.9, 19.3, 19.0 | 15.4, 16.1, 15.7 | 30, 28, 32 | 26, 24, 30 |
| Member in the lab, core-s a round (40; 128 members) | 0.196, 0.221, 0.200 | 0.168, 0.174, 0.160 | 0.307, 0.282, 0.281 | 0.257, 0.224, 0.292 |
| Most resident memory there, MB | 78, 81, 78 | 80, 79, 80 | 89, 89, 90 | 90, 90, 91 |

## Roofline

A loop of `VPMADD52LUQ` on the Zen 5 takes 0.137 ns an instruction: two a cycle at 3.6 GHz, with a latency of four. One addition or shift beside each is free.
On eight lanes a product is 128 of them, a square 72 and a division 129. An affine addition is 1,486 and a doubling 1,446.

| Work | Roofline | Best old time | Best new time |
|---|---|---|---|
| A row: 32,768 additions of blocks, their doublings, and 642 multiplications in the FFTs | 11 ms | 42 ms | 25 ms |
| A chunk: square roots, subgroup checks, weighted sum | 50 µs | 165 µs | 95 µs |
| A pairing | 110 µs | 240 µs | 193 µs |

With AVX2, a multiplication has 1,352 multiplications and additions for four pipes: 105 ns on Zen 3, against 202 to 231 measured. Its loads
and its chain of quotients are at their limits too. A member's 240,000 multiplications and 24 pairings thus cannot take under about 49 ms there, and take 96.

## Each change by itself

**Fused formulas.** Each field operation was a call that reduced its result fully, so multiplications were 37% of the profile. Now one routine computes each formula,
normalizes without reducing, and shares a division between two products. A square needs 72 products. The division multiplies each low limb by 2^-52 mod p instead
of waiting for a Montgomery quotient. The same commit made the lists of one sum share their inversions, prefetched table entries, and gave the weights signed halves
(16 digits, not 17). Together they took a row from 59 to 33 ms and a member's round from 48 to 27. The parts were not timed separately, but AVX2 has only the last three and shows no gain.

**Loading points without masks,** so that a load touches two cache lines and not three: a row from 31.0, 30.6 and 28.6 ms to 27.6, 25.7 and 26.4.

**Batches.** Simulated `reference`, scale 1, 2 rounds, with the costs of AVX2:

| Members | Policy | Batches of a member | p99 |
|---|---|---|---|
| 600 | Old | 16.8 | 0.729 s |
| 600 | No timeout for chunks that no peer awaits, and 192 cells | 14.8 | 0.729 s |
| 600 | And verifying before a delivery's slot, not before its earliest start | 12.9 | 0.730 s |
| 400, `hostile` | Old | 26.2 | 1.074 s |
| 400, `hostile` | 192 cells and the slot | 24.5 | 1.174 s |

The likely cause of the last row is that an invalid chunk is noticed later. So a batch still starts at 96 cells, takes up to 192 only from a backlog, and uses the slot.
With that, `hostile` at 256 members went from 1.102 and 1.088 s to 0.974 and 1.079. Its batches were not counted; the second and third rows suggest about 15.
Seven batches are for chunks that are due when they arrive, and three end the custody and the round. The 30 to 44% that was expected needs batches of 16 chunks, which relays cannot wait for.

**A timer slack of 1 ms on one processor** took the runtime's monitor thread from 6.2 to 2.5 ms a round (one `perf record` of each build, in `devnet`).
A blocked system call now keeps the processor for up to 2 ms. The effect on the wait was not measured by itself.

## A member's remaining time

`perf record -e cpu-clock -g` of 40 members in the lab on the Zen 5, with the fused formulas and before the last two changes. Milliseconds per round:

| KZG | Sockets and link emulator | Scheduler and wake-ups | State machine | Datagrams, transport, loop | QUIC and its reader | Monitor thread | Store | Other |
|---|---|---|---|---|---|---|---|---|
| 44 | 19 | 17 | 13 | 18 | 8 | 8 | 8 | 8 |

Outside KZG no part is large, and caches are cold after each wake-up. **The transport and the event loop were not changed.** By count, without a prototype: `sendmmsg` and cached
addresses would save under 1 ms each, sharing wake-ups between timers and reads 3 ms, and reads every 8 ms 5 ms, at 2 ms a hop. An unshaped `devnet` member, which has few wake-ups, uses 96 ms.

## Repairs in a healthy round

`repaired_count` counts each chunk from another peer than the one asked first. A temporary trace classified them at scale 8, per member and round:

| Network | Declined reservation of a sample | Hedged sample | Hedged custody |
|---|---|---|---|
| Simulated, 300 members | 2.0 to 2.6 | 0.2 to 0.4 | 0 |
| Real, 100 members, `sha256` | 2.0 to 2.6 | 0.1 to 1.0 | 0 to 0.3 |

A declined reservation is no fault, and causes no duplicate. With `kzg` on 11 saturated cores there were 7 to 23 repairs and 2 to 23 duplicates. So the excess is probably hedges of sources
that wait for a core. That run was not classified, and the rise from 5 to 8 between two releases was not reproduced.

## Not taken, and wrong guesses

- **All tuning was done on the Zen 5.** The targets' 1,195 and 176 ms match the Zen 3, which showed only at the first comparison there. The next step for them is AVX2.
  By operation count, 48-bit limbs on FMA need 1,450 instructions instead of 1,800, and fused formulas would remove most of the 9% that additions take. Neither was built.
- **An inversion by division steps** took 2.7 µs instead of 4.3. That is 3% of verification for 120 lines, so it was deleted.
- **Huge pages for the prover's tables:** 25.1, 26.7 and 24.1 ms a row against 27.6, 25.7 and 26.4, which is within the noise.
- **A batched subgroup check** still loses at 192 cells by operation count. Every proof keeps its own check, and every cell its 128-bit weight.
- **The simulator's costs stay.** They model a CPU without IFMA, and the Zen 3 benchmarks still fit them: 1.8 to 2.1 ms a batch, 80 µs a column and 55 µs a cell.
  With IFMA they would be about 0.7 ms, 15 µs and 12 µs. The simulator charges a member of 128 only 0.137 core-seconds, against 0.22 or more in the lab. It leaves out idle wake-ups,
  collections and the link emulator, and the difference was not accounted for in detail.
