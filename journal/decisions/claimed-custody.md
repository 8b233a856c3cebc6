# An allowance for custody beyond stake

This changes the count of `seals.md`, and goes beyond `bug-h35-one-member-blocks-seals.md`.

## Problem

Members choose their own counts, and a seal needed a majority of everyone who advertises a column. `scenarios/claimed-custody.toml` has 500 members, of which 100 advertise 127 columns and stay silent. With 681190e4, none of the other 400 accepted any of four rounds (simulated, scale 8, seed 1).

## The limit

A silent claimer and an honest full-custody node behind a partition give the publisher the same inputs. So three wishes conflict: every offer makes a custodian, promise 5 holds for any surviving half, and no fifth of the members stops seals. The first has to give way somewhere, and only the registry can tell the two cases apart.

| Option | Why not |
|---|---|
| Only stake counts | Existing networks have full-custody nodes without stake. A round could be sealed while they are cut off, and be lost while they survive. |
| Every offer above 16 columns needs consent | It breaks `group_count = 128` in every existing setup, and needs the offline key for each volunteer. |
| An offer counts while its member attests | The claimers attest for a while, and then stop. |
| A cap for each member, derived from the directory | Claimers that sign lower the cap of honest nodes that are cut off, and so hide them. |
| Honest nodes refuse an offer beyond a budget | Claimers use up the budget, and nodes that start together cannot see each other's offers. |
| **An allowance for all offers of a column together** | Taken. |

## Choice

A column has its majority as before, or if its assigned signers outnumber its other assigned custodians by more than the allowance. If the honest offers fit the allowance, the second condition implies a majority of the honest custodians, whatever others claim. It needs no order of precedence among offers, no stored state, no new format and no step by the operator.

- **A third of the assigned custodians.** A silent fifth leaves a lead of 0.6 of them. If its identities are chosen to lie within 65 columns, which takes 2^8 attempts each, the lead is 0.41 (both computed). A third stays below that, and admits 125 full-custody nodes at 6,000 members.
- **At least 8.** Without a floor, a network of 24 members would seal while its two full-custody nodes are cut off. With it, networks of under about 130 members behave exactly as before. The price is that a fifth can still stop seals below about 300 members.
- **Unknown custodians.** A voter's higher total of advertised columns adds at most as many assigned custodians as the publisher lacks records. Otherwise one timed rise per round would delay each seal.

Honest offers beyond the allowance are weaker than before: such a node counts as down for a round until it has stored it. The publisher reports `offers_exceed_allowance` then. The checker was not relaxed, and still counts every honest advertisement.

## Result

The scenario now accepts every round at all 400 members, with a p99 of 1.7 s and no violation. The same mistake was in the certificate's wait for a majority of the voters' custody, which made certificates take 15.8 s.
