# Members verify the voters' receipts

This supersedes the witnesses and the survey of `bug-w44-forged-seal.md` and `bug-h64-missed-round-waits-for-backfill.md`. The seal and its count of all custodians (`seals.md`) are unchanged.

## Problem

A seal is the publisher's word, so 0.5.0 had members ask custodians whether they store the round. That poll had three faults:

- It proved nothing in a partition, or for a round from before the member joined (W44). Two expected-failure tests showed that and the next fault.
- It counted peers against a round that they had not backfilled yet (H64).
- It started after the seal. In the simulator it took 35 to 118 ms of the p99 wait.

## Choice

A member needs signatures from a quorum of voters that cover 64 columns. The direction was to put the certificate's receipts into the seal, and to store both. I built something else, in four points.

**1. The live receipts are attestations, not the certificate's receipts.** A certificate's receipt is a vote: a voter signs it only in the term that it granted. Rounds that a successor seals have none, nor have rounds of term 0 or those of the simulator's unelected terms. A second kind was needed for those in any case, so it is the only kind: the existing attestation, for a whole custody set, shortened to a count and a signature (65 bytes instead of 112). The price is one more signature per voter, and 128 more checks at the publisher.

My first sketch picked the seats' attestations out of the seal's tally. That is unsafe. A member attests half of its custody when some trees are late, and most honest members have four columns within any 63. The forger's honest signers would rise from about 22 of 255 to most of the committee. So a receipt must cover the signer's first 8 columns.

**2. The set travels apart from the seal.** The 128th receipt arrives 22 ms before the seal can be signed at 1,000 members, 61 ms at 6,000 and 290 ms at 24,000 (the last two from the earlier latency study). That lead pays for the transfer and the verification at two hops. Each node asks the first two peers that sent it the header. The first senders are a tree with the publisher at its root, with or without hubs, and no plan is needed. Pushing along all header subscriptions would have sent five copies without hubs.

A node verifies before it forwards, in jobs of 16 signatures on the verification pool, and only sets that it asked for. It uses plain Ed25519 checks, so all nodes agree, and a false signature bans the sender. A set that fails only against the node's own directory or committee bans nobody.

**3. Nothing new is stored.** Storing a self-contained set (12 KB, plus the committee) on every member would take 1.6 GB per window, a backfill of 1,000 core-seconds (both computed), and a way to replace a set that members refuse. The certificate is the same evidence, and its holders already retain, scrub and repair it. So a late member fetches that, checks it and discards it. For a round without one, the publisher asks the present voters again. The store's format is unchanged, and the rounds of all releases take the same path, so there is no legacy boundary that a hostile publisher could claim.

**4. The member picks the committee.** A header can name any committee that was ever signed, and nearly every network once had one in which a single colluder suffices. Options:

| Rule | Fault |
|---|---|
| The header's committee | The publisher picks the weakest. |
| Only the registry's | Rounds stop while added members have not started, and old rounds wait for new voters' backfill. |
| A stored highest version | A new member has none, and it needs new durable state. |
| **The registry's, or the one with a checkpoint in the newest term; for a certificate also the checkpoint's range for its round** | Taken. A member whose registry names another committee than the acting one fetches one checkpoint per term. |

The acting committee must have committed in the newest known term. Otherwise a member that returns with an old checkpoint would trust a retired committee until it learns a newer one.

**Small networks.** The seal suffices if the member's directory is not behind, has the records of a quorum, and shows that all voters cover under 64 columns. Without the quorum of records, a peer that withholds records could make any committee look small. I rejected crediting the columns that no voter has: with 24 members that is 27 columns, and the publisher alone could then forge.

## Measurements

Simulator, 1,000 members, `--scale 1 --configure-rates`, KZG costs, seed 1, one run each; virtual time, so the host's load does not matter. "Before" is a6211bf, and "after" the first complete version, shortly before cbb86fd1. "Seal only" is this design with the component disabled, which is unsafe and bounds what any cheaper proof could gain. Times are seconds. A range covers three rounds. The "before" rows of `asymmetric` cover its 950 undisturbed members, and the others all 1,000.

| Scenario | p50 before | p50 after | p99 before | p99 after | p99, seal only | Receipts cost at p99 |
|---|---|---|---|---|---|---|
| `reference` | 0.708 to 0.713 | 0.695 to 0.697 | 0.746 to 0.750 | 0.722 to 0.729 | 0.715 to 0.727 | -2 to 7 ms |
| `fast-links` | 0.512 to 0.515 | 0.428 to 0.433 | 0.567 to 0.568 | 0.463 to 0.466 | 0.463 to 0.466 | -3 to 2 ms |
| `asymmetric` | 1.593 to 1.644 | 1.509 to 1.560 | 1.643 to 1.707 | 1.546 to 1.596 | 1.528 to 1.577 | **15 to 19 ms** |
| `mass-failure`, that round | 0.810 | 0.736 | 0.884 | 0.856 | 0.863 | -7 ms |
| The next | 0.692 | 0.684 | 0.733 | 0.711 | 0.708 | 3 ms |
| `thin-columns`, that round | 1.493 | 1.401 | 1.581 | 1.482 | 1.504 | -22 ms |
| The next | 0.991 | 0.927 | 1.062 | 1.046 | 1.029 | **17 ms** |

Negative costs show the noise of one seed, so 17 ms is not significant. In `asymmetric` it repeats in all three rounds: the seal follows the 128th receipt by only 20 ms there, and the samples end before either. That is just above the 15 ms at which BLS was to be tried. At the median, the receipts cost 5 to 6 ms in `reference`, which is the downlink time of two copies.

| Per round, `reference` | Cost |
|---|---|
| A member receives | 2 sets of 8,430 bytes, instead of 35 witness messages with 1,244 bytes |
| A member's CPU | 10 ms more than with the seal alone (0.148 against 0.138 core-seconds) |
| Each of 7 hubs sends | 2.0 MB more, of 68 |
| The publisher sends | Under 0.1 MB more |

Two further cases, with two rounds each. Without hubs, p99 fell from 0.893 to 0.898 to 0.871 to 0.878. `home-publisher` had 3.22 to 3.32 before, and has 3.13 to 3.27.
At `--scale 8` the receipts keep their size while the links shrink, so such runs overstate their cost eightfold.

Not measured: 6,000 members, and the latency of real processes. Not tried: canceling the second copy, half-aggregated Ed25519 (half the bytes), and batch verification.

## What is weaker than before

- With up to about 30 voters, one colluding voter now misleads a well-connected member, which the connected majorities used to prevent (S12). With voters that cover under 64 columns, the publisher alone does.
- If all voters cover 64 columns and the live ones do not, rounds stay `pending`. They used to be accepted with reduced durability, though never acknowledged. The member cannot tell that from a forgery. The checker's deadline now allows for it.
- A missed round without a certificate needs a live publisher and a quorum that stores it. Witnesses needed only custodians. A node outside the registry gets no verdict on such a round once peers have dropped its set.

## Wrong guesses

- The first search attempt waited 250 ms whenever a set had been requested. A test whose only header sender was banned showed that this waits for a dead path. It now waits only while both paths are connected.
- I queued the publisher's sets behind its first copies of the chunks. A publisher on a home link is still sending the round's second half when the set is ready, so `home-publisher` rose to a p99 of 3.9 to 4.4 s, although the five planned scenarios all gained. The publisher now sends the set at once to the peers that got the header from it.
- I expected the lab's `starve` to mislead members in any network. With 24 or 48 members and no hub, every member had the round after 3 to 6 s, probably through temporary custody of the samples, so a first test of `forge` passed without the receipts. With 56 members and hubs, 11 accept without the receipts, and none with them.
- The simulator charged no disk time for reading a certificate, so a hub with a blocked disk kept serving them. It does now.

## Backfill of seals

The full-window study found a new member with 42,105 seals for 129,608 headers that called itself complete. Beyond 4,096 waiting rounds, `prefetchSeal` dropped a round, and nothing sought it again: not a restart, and not the end of an outage. With 2,000 rounds in the simulator, a restart left 578 seals, and an outage 514.

Dropped rounds are now remembered by page of 256, which takes 4 KB for a window, where a list of IDs would take 5 MB. The scan at the start finds those of an earlier process. A round whose three requests got no seal is retried every 16 intervals. It no longer counts as missing then, because a seal may not exist and peers send no denial, unless a checkpoint counts the round (`bug-w141`). Polls without a peer to ask do not count among the three.

## 6,000 members

Simulator, `reference`, `--members 6000 --scale 1 --rounds 3`, KZG costs, seed 1, rates not configured, one run each. "After" is 399fe2da, which has all of the other redesigns too.

| Measure | a6211bf | After |
|---|---|---|
| p50; p99 | 0.749; 0.801 | 0.701; 0.739 |
| The publisher's upload per round | 35.8 MB | 32.8 MB |
| A member's CPU per round, core-s | 0.152 | 0.151 |
| Bytes received per useful byte | 1.14 | 1.15 |

Near p99 a member now waits 100 ms for its first byte, 549 ms for its chunks, 5 ms for others, 79 ms with an idle downlink and 7 ms for verification and the fsync. It waits for neither the seal nor the receipts, which arrive by 0.702 s at p99, so they would bound a faster data path before it reaches 0.68 s.
In both versions the slowest member needs 3.2 s in round 1. That was not traced.
