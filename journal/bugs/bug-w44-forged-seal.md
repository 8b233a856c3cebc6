# W44: a withholding publisher that forges the seal made some members accept (fixed)

**Found by** a model's search for the 63 columns that contain the most members' custody: 85 of 6,000. The publisher answers their samples, and signs the seal itself.

**Cause.** A seal is the publisher's word, and so are the samples that it supplies. Members checked nothing else.

**Rejected, by reasoning.** A second model checked these arguments, and found that they hold.

| Design | Obstacle |
|---|---|
| The seal carries attestations that cover 64 columns. | Members upgrade before publishers, and retain 18 days of rounds, so they must accept plain seals, and even terms without seals. A hostile publisher would use those. |
| A member also needs the certificate. | Honest rounds that were given up have none, nor have networks whose voters cover under 64 columns. Those rounds would stay `pending` forever. |
| A member takes samples or seals only from other members. | A column without a live custodian has only the publisher as its source. One colluding member also defeats it. |

**Fix.** All three rely on something that the publisher delivers. Instead, a member now asks custodians itself which columns they store (`internal/protocol/witness`), in terms without seals too.
It accepts once 64 columns have witnesses: half as many as the column has ordinary custodians, at least one and at most three. Three outnumber a publisher and a standby that pose as members.
The request is the `InventoryRequest` that 81e0f60 already answers, with a new field for the header's hash.

**A first version failed.** It required a majority of all custodians, up to three. In a network of 24 members, a returning member then stayed `pending` after the publisher and the full-custody node had died (`TestReturningAndNewMembersGetStoredSealsFromOrdinaryMembers`).

**Cost.** A member sends three more requests per round, or some dozens without hubs. One simulated run each of `reference`, with 1,000 members, scale 8 and 3 rounds, gave, for an earlier order of the requests, a p50 of 0.741 s before and 0.755 s after, and a p99 of 0.820 s and 0.824 s.
A member that has the seal now stays `pending` while it reaches too few custodians.

**Tests.** `TestFalseSealOfThePublisherDoesNotMakeAMemberAccept` and `TestTermWithoutSealsDoesNotAvoidTheWitnesses` failed without the fix. `TestHalfOfTheOrdinaryCustodiansSufficeAsWitnesses` covers liveness.
The earlier test, with 24 members of 8 columns, is now `TestFalseSealDoesNotMakeAMemberOfASmallNetworkAccept`, and is still expected to fail. No hostile publisher was run on real processes.
Devnets of 81e0f60 and 0c6ec55 with 14 members kept accepting during a rolling upgrade to that earlier version (one run each).

## Three identities, and small networks

A publisher with three registered identities could supply every witness, and fewer sufficed if some column had under five ordinary custodians. The member accepted although the honest custodians that it was connected to lacked the round.

**Fix for large networks.** A member also needs a quarter of 16 to 64 randomly drawn ordinary neighbors to store all their columns. That applies from 192 ordinary members, and 64 for each hub and publisher, because a true seal does not imply such a quarter otherwise.

**Fix for the others.** In 64 columns, the witnesses must be most of the connected custodians, which a true seal implies. Registering hubs therefore no longer turns the second check off. A peer that never replies stops counting after four attempts; without that, one hub with a hanging disk kept a returning member `pending` (`TestRequestsToAHubWithABlockedDiskDoNotGrowWithTheBacklog`).
A first version asked only as many peers as could form the majorities. One late peer then cost a second attempt, and the median of `reference` with 100 members rose from 0.78 s to 1.20 s. The member now asks all its peers at once.

**Cost.** A member of a large network sends 16 requests per round instead of three. With 100 members and late hubs it sends 87 instead of 42, and uses 12% more CPU time. These are times until acceptance, from one run each on busy cores. The simulations are at scale 8.

| Run | Median without, with | p99 without, with |
|---|---|---|
| Simulated `reference`, 6,000 members, 3 rounds, with the survey alone | 0.829 s, 0.822 s | 0.881 s, 0.875 s |
| Simulated `reference`, 24 members | 1.07 s, 1.11 s | 1.33 s, 1.34 s |
| 196 real members on 5 cores, a quarter of them of 81e0f60, `sha256`, one row: the first rounds after a cold start | 1.29 s, 0.93 s | 3.4 s, 9.9 s |
| Then a fifth get uplinks of 0.5 Mbit/s | 1.16 s, 1.87 s | 4.6 s, 4.3 s |
| Then a third are killed | 0.95 s, 0.95 s | 3.9 s, 3.2 s |
| Then those restart | 1.51 s, 1.48 s | 3.7 s, 5.8 s |
| Then both hubs are killed | 1.09 s, 1.29 s | 3.4 s, 4.0 s |

Every real member accepted every measured round, including those that it had missed, and so did those of the same run with 40 members.
The sweep's networks are too small for a survey, so seeds 950,000 to 950,011 were simulated with 260 members, with and without it; the request counts show a survey in ten of them. Seeds 951,000 to 951,015 and 1,951,000 to 1,951,015 ran at their own sizes, with and without both fixes and that of W79. No run had a violation.

**Tests.** `TestThreeFalseWitnessesDoNotMakeAMemberOfALargeNetworkAccept` and `TestConnectedCustodiansOutnumberFalseWitnessesInASmallNetwork` fail without the fixes. `TestPublisherWithAFullDiskIsNotAwaitedAsAWitness` covers liveness.

**A regression.** A model tester let 12 members join 8. A new member's verdict of an old round then waited for their backfill. Both fixes now apply only to rounds since the node joined (`TestVerdictOfAnEarlierRoundDoesNotWaitForOtherJoiners`). Limiting them to recent rounds would let a publisher avoid them by delaying the seal. [H64](bug-h64-missed-round-waits-for-backfill.md) covers the rounds that a member missed in an outage.

## A failed attempt: a survey that keeps unreachable members

A survey replaces unreachable members, so in a partition it ends up with the publisher's identities. A second model suggested keeping them.

**Attempt.** A member's private key ranks all ordinary members, and it surveys the first 16 to 64, reachable or not. In a simulation of 192 members, one that was cut off with the publisher, two hubs and six members then no longer accepted a forged seal.

**Cost.** A member first has to dial them. In one simulated run each of `reference` with 1,000 members at scale 8, the first round's p99 rose from 0.82 s to 2.34 s, and the next three stayed at 0.82 s. CPU time rose by 13% over those four rounds.
In a simulation of 256 members, 24 returned from an outage after others had been killed. These are their times until acceptance of the missed round, from one run each. It was not run on real processes.

| Members down | Median without, with | Maximum without, with | `pending` after 2 minutes without, with |
|---|---|---|---|
| None | 0.6 s, 1.1 s | 0.8 s, 2.0 s | 0, 0 |
| Half | 0.6 s, 2.1 s | 1.2 s, 4.1 s | 0, 0 |
| Two thirds | 1.1 s, 4.0 s | 2.2 s, 7.2 s | 0, 1 |
| Three quarters | 2.1 s, 4.2 s | 4.3 s, 10.1 s | 0, 4 |

With 42% down, every running member accepted three new rounds within 1.9 s. With half down, neither version sealed one.
The change was not kept: to resist a hostile publisher in a partition, it leaves honest rounds `pending` after a large outage, for as long as the surveyed members stay down.

## What remains

- For a round from before a member joined, three false witnesses suffice, and fewer in a small network.
- A member that hears from no honest custodian accepts on the word of the publisher's identities: one to three of them, and four in a network with a survey. In a small network no rule can prevent that. Promise 5 lets half of a column's custodians fail for good, and a member cannot tell the survivors from as many false witnesses.
- Identities that are most of a column's connected custodians, or a quarter of a survey, need no partition. Honest members whose custody lies within the 63 columns count toward that quarter, so near 192 members a survey can also pass by chance.
- Since the fix for H64, an honest peer whose first 8 columns lie within the 63 is not counted against a round. A publisher can choose the 63 to achieve that for at least seven peers, hubs included.
- Nor is a peer that joined or lost its store after the round, so a seal that is delayed until most members are such peers meets fewer honest ones.
- During an upgrade, witnesses of 81e0f60 ignore the hash and may describe another variant. Connected members of older releases cannot be asked, and count as witnesses.

| Attempt, built and run in the simulator | Result |
|---|---|
| The member downloads the columns itself, as further samples. | It still accepted in the small network's test, with all 128 columns downloaded and 8 stored: the publisher answers those requests as it answers samples. The median with 24 members rose from 1.07 s to 4.36 s. Keeping 64 columns would take eight times the disk, and leave the round on one node. |
| Without a survey, the witnesses must be half of all ordinary custodians, with no cap of three. | Restarted members must dial much of the network. With 244 members, six hubs, 40% of the others killed and a tenth restarting on 0.3 Mbit/s, the p99 rose from 13 s to 37 s, and the rounds that stayed `pending` for too long from 3 to 7. |

A further model's review found that the argument holds for small networks.

## Closed

Members verify the voters' receipts, and witnesses are deleted: [decisions/receipts.md](../decisions/receipts.md). The publisher's key alone no longer misleads a member, in a partition or for an old round either. What remains needs a colluding voter ([S12](bug-s12-publisher-signs-receipt.md)), or voters that cover under 64 columns.
