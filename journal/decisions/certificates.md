# Certificates

**Problem.** `publish` succeeded while only the publisher had the data. A certificate must be obtainable if the publisher and all full-custody nodes die at the reply, exist within 1 s of the release, and cost members little.

## Who retains it

With 255 seats a certificate has about 25 KB.

| Option | Cost per round (computed) | |
|---|---|---|
| Every committee member | 6.4 MB from the publisher; 3.2 GB a window on each member | Rejected |
| Each member keeps only its receipt | None | A client needs 128 connections, and a quorum must stay up for 18 days |
| 16 members chosen by a hash | 0.4 MB | Any half of each column's custodians may fail, which can include all 16 |
| **The custodians of one column** | 0.25 MB from the publisher; one round in 16 on a member | Chosen: as durable as a column, and backfilled like one |

## Pushing it before the reply

The publisher pushes to 8 holders and 2 full-custody nodes, and waits for 5 of the 8. The concern was that those members are still downloading samples, and are more than 1% of 256.

`colonnade-lab simulate scenarios/reference.toml --members 256 --rounds 7` at 3d0a30a, seed 1, `kzg`, 25 Mbit/s, rounds 2 to 7:

| | Certificate | Acceptance p99 of each round |
|---|---|---|
| 48 rows | 0.66 to 0.70 s | 0.772 to 0.878 s |
| 48 rows, pushed only to full-custody nodes | 0.61 to 0.62 s | 0.778 to 0.878 s |
| `--scale 8` | 0.84 to 0.88 s | 0.981 to 1.280 s |
| `--scale 8`, pushed only to full-custody nodes | 0.73 to 0.75 s | 0.982 to 1.280 s |

So the push costs the acknowledgement 0.07 s, and no round's p99 moved by more than 13 ms. A certificate does not shrink with `--scale`, so scaled runs overstate its time.
A member receives 2.0 KB a round of certificates and heartbeats, 0.12% of its chunks. The simulator does not charge for signatures. A voter makes one a round, and a holder verifies about 130.

Leaving the header and committee out of the push would save 40% of its bytes. It was not built, given these figures.

## A receipt is not final

The first collector took one receipt from each member. The upgrade test then failed at times: the only member had signed for 12 columns, raised its custody to 64, and was never asked again,
so that round blocked every later submission. A receipt with more columns now replaces the earlier one.

## The document

It is JSON, because the HTTP API returns it too. Go's decoder ignores unknown keys and letter case, so a changed byte could pass. `verify` therefore builds the document again from its signed parts and compares the two.

On a devnet of 12 processes (`sha256`, loaded host, one run each), for 3 bytes and for 9 MB: `certificate` took 0.14 and 0.13 s, `verify` 0.04 and 0.03 s, and `sample` 0.18 and 0.37 s.
