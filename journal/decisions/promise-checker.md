# The promise checker

## Problem

The node's tests share its assumptions. A check of the five promises has to come from their text and from what clients
observe, and must neither pass vacuously nor blame a node for a fault that the scenario caused.

## Choices

**Expected bytes.** Verifying each reply's proofs would need the replies in the history, up to 100 KB each. The history holds only
a length and a SHA-256, and the checker encodes the published bytes again with `go-eth-kzg` or `klauspost/reedsolomon`. That
also detects a defect that the node's encoder and verifier share. The price is proving every `kzg` row a second time.

**Deadlines.** The promises give 12 s and 24 s for the default interval. Scaling them down with the interval would turn the 4 s
scenarios of CI into speed assertions on a shared host, so a round in a deadline is never shorter than 12 s. Those scenarios
therefore check little liveness, and `combined-faults` and `network-power-loss` were added to run past every deadline.

**Waits without a number.** "Staying pending is a failure" and "backfilling ends" need a limit. It is three rounds, fixed before
the first run: one for the longest retry delay, and two for a rebuild.

## Are the deadlines vacuous?

Three histories were checked again with shorter rounds in the deadlines. Each is one run of 64 members as real processes, with
`--scheme sha256` at scale 8, on 32 cores that other work shared (CPU peaks of 84% to 100%).

| Scenario | Faults | Column reads | Verdicts | Recoveries | Violations at 12, 8, 6 and 4 s | At 2 s | At 1 s |
|---|---|---|---|---|---|---|---|
| `combined-faults` | 79 | 27,718 | 1,038 | 32 | 0 | 11 | 57 |
| `network-power-loss` | 162 | 15,898 | 762 | 31 | 0 | 3 | 4 |
| `retention` | 163 | 1,859 | 1,717 | 42 | 0 | 0 | 5 |

So the liveness rules do apply to real histories, and the observed waits were within a third of the round time that the deadlines
assume. Checking one of these histories took 0.25 to 0.36 s, apart from loading it.

## What the first version missed

The lab's clients read only advertised columns, one at a time and in binary form. JSON replies, round ranges, columns that a
node need not serve, and a last pass over withheld rounds were added to the probes.

## A violation on a slow link

    colonnade-lab run scenarios/combined-faults.toml --scale 24

This run (`kzg`, host CPU peak 100%) violated promise 3. A member with 24 groups on a 1.04 Mbit/s link restarted with an old
disk. Of the eight peer reads sent to it in the next 11 s, two timed out after 10 s and three lost or never got their
connection. Its HTTP reads had no violation. Peer reads were still taking up to 6.4 s afterwards, during a backfill of 30 s.
The causes and the fix are in [slow-links.md](slow-links.md). Two runs at scale 8 had no violation.
