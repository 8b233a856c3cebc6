# The seal and the acknowledgement with few hubs

This changes the routes of [certificate-distribution](certificate-distribution.md) and the publisher's sets in [receipts](receipts.md).

**Problem.** With one hub left, 1,000 real members acknowledged after 1.7 to 1.9 s, where a6211bf takes 1.3, and once waited 0.2 to 0.35 s for the seal. With 6,000 real members and four hubs, the acknowledgement took 3.2 to 6.3 s.

**Method.** I logged the departure and arrival of every attestation, receipt, seal, push and vote in the simulator. Unless stated otherwise, figures are simulated seconds after the release, with `kzg` and default flags, on seeds 1, 2 and 3, one run each. Faults precede the first round, and the figures are those of the last of two or three rounds.

## Changes

| One hub of seven, 1,000 members, scale 8; each row adds to the one above | Seal at the median member | Wait, p99 | Acknowledgement |
|---|---|---|---|
| Before | 0.748, 0.741, 0.730 | 0.888, 0.876, 0.874 | 1.39, 1.38, 1.26 |
| Sets and pushes go through the scheduler | **0.677, 0.669, 0.654** | 0.901, 0.881, 0.897 | 1.34, 1.35, 1.28 |
| No forwarders if half of the copies take under 70 ms | 0.667, 0.671, 0.657 | 0.895, 0.870, 0.899 | **1.05, 1.06, 1.02** |
| The holders near the median round trip get theirs first | 0.669, 0.669, 0.653 | 0.896, 0.869, 0.895 | 1.03, 1.05, 1.00 |

- **The burst was real.** The publisher sent 1.2 MB of sets in one step, which is 80 ms of its uplink, and the seal waited behind them. Somewhat more would overflow a queue of 100 ms and drop seals. That would explain the real wait, but the simulator dropped nothing, so it stays a guess. Pacing delays the sets by about 10 ms, and here costs 7 ms of p99 on average, about as much as the seeds differ.
- **The regression came from the forwarders.** The old rule compared the time of all copies with one hop, although half of them suffice and a forwarder adds a hop each way. So members with 3 Mbit/s forwarded about six copies each, after their chunks.
- **The nearest hubs forward,** where more than 128 copies need forwarders. A member does only what would give one hub over a third of them, so no majority depends on one node.

| Acknowledgement, with all changes | Before | After | The wait's p99 changes by |
|---|---|---|---|
| `reference`, 1,000 members, scale 8 | 1.05, 1.03, 1.03 | 0.90, 0.90, 0.86 | -6, -1, -2 ms |
| 2,200 members at scale 8, of which a quarter and 12 of 15 hubs are dead; this shows the nearest hubs' gain | 1.47, 1.49, 1.49 | 1.22, 1.31, 1.20 | +3, +3, +5 ms |
| `reference`, 6,000 members, scale 1, seed 31; "before" is b900d387 | 0.92 | 0.88 | +1 ms |

## 6,000 members with four hubs

Here 36 hubs and 30% of the members are dead, at scale 8. This case does wait for the seal in the simulator. The figures are of seed 1 alone, and include the changes above.

| The second path of an attestation starts at | The seal is signed | Reaches the median member | Wait, p50; p99 | Acknowledgement |
|---|---|---|---|---|
| The header's second sender | 0.824 | 0.915 | 0.928; 1.020 | 1.38 |
| **A connected hub, if both senders are ordinary members** | 0.760 | 0.855 | 0.912; 1.011 | 1.41 |

The receipts have their quorum at 0.69, but each member on an attestation's path added 64 ms, with the queue of its downlink. The first path stays, so nothing depends on the hub.
The samples end at 0.855 and 0.940, so members now wait 50 to 70 ms for the receipt set, most of whose copies come from members with 3 Mbit/s. The four hubs would need 0.3 s to send all of them. Sending the set's parts while the receipts still arrive would take three quarters of its bytes off that path. It was not built, because a set is this large beside the links only at scale 8.

None of these changes was measured on real machines by itself.

## The seal with 6,000 real members

[That run](../runs/where-the-time-goes.md) seemed to show that the seal is slow after any fault. The publisher's own verdicts say when it signed.

| Rounds | Signed after the median member's custody | Cause |
|---|---|---|
| 14 to 19 and 23 to 27 | 0.05 to 0.13; the simulator has 0.07 | |
| 20 to 22 | 0.33 to 0.35 | The hypervisor took 61 to 63% of the publisher's CPU, and the hub's restart was probably a coincidence. Round 12 had 61% too, and took 0.14. |
| 6 and 7, with 10% dead | 0.44 and 0.63 | A fifth of the members were still catching up after the cold start. By the received bytes, only about 147 and 131 voters sent a storage receipt, and 128 are needed. |
| 13, with 10% dead | 0.42 | Not traced; 51% of the publisher's CPU was stolen. |
| 34 to 36, with four hubs and 30% dead | 0.12 to 0.17, with the dead counted as late | The seal and the set then take about 0.16 more, mostly through members. |

In the publisher's profile, listing the voters took an eighth of the event loop's time, since each receipt and vote repeated 255 look-ups. The directory now indexes the few records that cannot vote.

## What did not help

| Attempt | Result |
|---|---|
| A worker pool for signatures, so that a slow hub verifies the set before its chunks | 500 members on slow, shared hosts, seed 4: receipts at p90 went from 0.956 to 0.949. That hub's packets were 0.2 s late anyway. |
| Also asking the seal's sender for a late set, instead of the header's second sender | 0.940, and the wait's p99 of 1.26 stayed. |
| Relays serve voters 25 or 60 ms before their other leaves | Seed 1, scale 1: the certificate came 19 or 32 ms earlier. But the proposal then queued in the voters' full downlinks, so the acknowledgement only fell from 0.815 to 0.804 or 0.799, and p99 rose by 2 or 5 ms. With 25 ms, `fast-links` went from 0.438 to 0.431. The runs without it are a few commits older. |

## What stands in the way

**`fast-links`, 0.438 against 0.40** (1,000 members, scale 1, seed 1). The median member stores its custody at 0.292. Its receipt reaches the publisher 39 ms later, and its attestation 52 ms later through a hub. The way back to the members near p99 takes 79 ms for the seal and 102 for the set, and the fsync 4. Even if every member had a direct connection, the longest one-way delay of 60 ms would give 0.395 before any verification. So the target needs an earlier custody, which follows from the publisher's 107 ms for one copy and three hops.

**`reference` with 6,000 members waits for neither.** At p99 the seal arrives at 0.603, the receipts are verified at 0.619, and the samples end at 0.692.

**The acknowledgement, 0.815 against 0.78** (1,000 members, scale 1, seed 1, before the changes above, which barely apply there). Receipts reach a quorum at 0.476. These follow:

| Step, in ms at the median node | There | Verification and fsync | Back | Until a majority has answered |
|---|---|---|---|---|
| Certificate | 77, of which about 30 in the holder's downlink queue | 13 | 42 | 136 |
| Proposal | 54 | 12 | 39 | 103 |
| Proof | 45 | 13 | 42 | 100 |

With 6,000 members, forwarders add about 45 ms to the first step and to the last. Voting during the certificate's distribution would save about 100 ms, but a successor must commit any checkpoint that a voter reports, and could then acknowledge a retry whose certificate is lost. It would have to collect that round's receipts again, possibly from a replaced committee. I did not build that, because it risks promise 6 for 1% of a submission's 11 s.

**A round whose holders are dead** is acknowledged only after 7 to 11 s, with reduced durability. That hits one round in 128 for each thin column, such as round 5 of `thin-columns`, which kills the custodians of column 5.

**`asymmetric` costs the publisher 27 to 31 MB.** The hubs' uplinks are the limit there, so their copies for each other are late, and they request 11 to 14 MB from the publisher between 0.2 and 0.6 s. Its uplink is idle then, so I left that.
