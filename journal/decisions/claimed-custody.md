# Custody needs the registry's consent

This goes beyond `bug-h35-one-member-blocks-seals.md`, and closes `bug-l260-offers-beyond-the-allowance.md`.

## Problem

Members chose their own counts, and a seal needs a majority of everyone who advertises a column. `scenarios/claimed-custody.toml` has 500 members, of which 100 advertise 127 columns and stay silent. With 681190e4, none of the other 400 accepted any of four rounds (simulated, scale 8, seed 1).

## Options

A silent claimant and an honest full-custody node behind a partition give the publisher the same inputs. So three wishes conflict: every offer makes a custodian, promise 5 holds for any surviving half, and no fifth of the members stops seals. The first has to give way, and only the registry can tell the two cases apart.

| Option | Why not |
|---|---|
| Only stake counts | Existing networks have full-custody nodes without stake. A lower stake would also end the count while the advertisement lasts for another window. |
| An offer counts while its member attests | The claimants attest for a while, and then stop. |
| A cap for each member, derived from the directory | Claimants that sign lower the cap of honest nodes that are cut off, and so hide them. |
| Honest nodes refuse an offer beyond a budget | Claimants use up the budget, and nodes that start together cannot see each other's offers. |
| An allowance for all offers of a column together | Built in d63e0aae, and removed in 0513716f. Honest offers beyond it were advertised but not awaited, which weakened promise 5. A fifth could still stop seals below 300 members, and claimants still became hubs. |
| Offers of up to 16 columns are free | See the next section. |
| **Every count above the stake's needs consent** | Taken. |

## No offer is free

All figures here are computed. A silent fifth with k columns each must outnumber the honest custodians in 65 columns. Those are 0.8 × 8/128 = 5% of the members.

| k | Silent custodians of a column, with random identities; with identities chosen within 65 columns | Share of the honest custodians that a seal then needs |
|---|---|---|
| 8 | 1.25%; 2.5% | 63%; 75% |
| 12 | 1.9%; 3.7% | 69%; 87% |
| 16 | 2.5%; 4.9% | 75%; 99% |

A chosen identity costs about 2^k attempts, so 16 is already a stall. Any k above 8 makes the seal wait for later honest custodians, and small networks have no margin for it. With no free offer, what a member advertises changes nothing at all, at any size.

## Choice

- **The limit is in the member's registry entry,** in the first byte of the stake, whose top bit was unused. Differences, pages, samples and the default committee keep their formats, and an entry of an earlier release means "no limit". A stake of 2^56 or more leaves no room for a limit.
- **The directory applies it,** as it applies a revoked countersignature. A limit in the tally alone would have left claimants as hubs, as sources of reads and in the receipts' column total.
- **A used consent never falls.** It stays when the stake falls, because promise 3 keeps the advertisement. `registry consent` refuses a count below the highest that the record has had. Removal is the way to end a custody, as before.
- **Earlier entries are limited one by one,** by the first online change that sees their record. An offline change therefore cannot hide an existing full-custody node.
- **Different registry versions.** A peer reports a stored rise only up to its own registry's consent. So a node promises a rise only once over three fifths of the voters count it, and their receipts make the publisher wait for that registry.
- **A configured offer waits whole,** like one that the disk cannot hold. A partial offer would have needed a second stored count.

## Result

`claimed-custody` accepts all four rounds at all 400 members with a p99 of 0.93 s, against 1.7 s with the allowance (simulated, scale 8, seed 1, one run each). What remains above a healthy network's wait is the repair around 100 silent relays.

## Limits

- The operator can still end a consent under an advertisement: by removing a member and adding it again, by confirming a withdrawal without the record, or by lowering a limit in the seconds in which that member raises its count. The node keeps serving, reports `consent_missing` with the command, and is no custodian of the excess.
- Consented custody counts in full, as stake does. Members with consent for most of the custody can stop seals, since promise 5 requires that.
- A publisher that awaits its new key counts only up to its consent. A revoked countersignature was exempt at first, which was [S246](../bugs/bug-s246-revoked-key-needs-no-consent.md).
