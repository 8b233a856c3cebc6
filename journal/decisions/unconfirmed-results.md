# Results that rest on silence or on a claim

This closes [W74](../bugs/bug-w74-audit-after-partial-outage.md) and [W34](../bugs/bug-w34-first-checkpoint-omits-round.md), and turns [S12](../bugs/bug-s12-publisher-signs-receipt.md), [S18](../bugs/bug-s18-client-trusts-revoked-key.md), [W31](../bugs/bug-w31-audit-trusts-inventory.md) and [W98](../bugs/bug-w98-skip-lost-on-a-congested-link.md) into limits of the threat model.
In each, two histories give the deciding program the same inputs. A model that wrote none of the arguments checked them. The bug was that the program then reported one history as a fact.

| Bug | What the program knows | What it now says |
|---|---|---|
| W74 | The network commits, and too few voters answered for an election. | `unconfirmed`, with exit status 3. It still says `lost` if nothing commits, or if the silent voters could not make up the quorum. |
| W98 | No custodian of a round answered. | "unreachable", exit status 3, and a line in `--json`, because `--follow` never exits. |
| W31 | Which rounds it read cells of, and how many. | Claimed and spot-checked rounds, and never "none is lost". |
| S12 | Which columns each receipt covers. | How many false receipts the certificate tolerates. |
| S18 | How many of the registered members it has asked. | A note and a flag if those that answered stand for at most half. |

## Choices

**W74: no exact answer.** The publisher could serve the signed votes that arrive after the quorum. They would prove a voter to be up, but their absence proves nothing: the vote may be later still, or the publisher out of reach or withholding. So the unconfirmed state is needed in any case, and the new message would only turn it into "too few members answered this client". The cost is that a real lack of electors exits with 3 instead of 1 for as long as commits continue.

The expected failure of W74 could never have passed. Its mock voters all reported a lost vote, so none counted as live.

**W31: two levels.** The check asked for a third, "fully read". No audit reads more than one row of a round, so that count would be 0 for all but rounds of one row. The report says so instead, and prints the least number of cells.

**S12: a lower bound.** Removing the largest signers greedily gives an upper bound, which could promise too much. The number is the signers of the 64th most signed column, minus one. A test tries every subset of 7 random receipts. The document's format is unchanged, since the verifier derives the number.

**S18: scaling instead of a sample of the registry.** A sample of node IDs would ask almost nobody in a registry whose members have mostly not started. So the client samples the records as before, and requires more answers in proportion to the members that have none. Stale nodes can then no longer choose the denominator by withholding records, although they can supply an old registry.

**W34 was fixable.** The histories are equal, but no promise makes the publisher proceed. It now waits for every source without a timeout, and `network launch` names the rounds and the nodes before it gives them up. The check suggested ending the wait when the round's publisher answers from an intact disk. That needs a new field, and would only save one confirmation in a network's life, so it was not built. An empty reply without `is_absent` had also counted as a denial, although a read error produces it.
