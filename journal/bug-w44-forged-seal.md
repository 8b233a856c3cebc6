# W44: a withholding publisher that forges the seal made some members accept (fixed for large networks)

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

**Still open.**

- If some column has fewer than five ordinary custodians, two false witnesses suffice, and with fewer than three, one does. Promise 5 lets exactly 64 columns survive there, one of them at a single node. A member cannot tell that from 63 columns and one false claim.
- A publisher with three registered identities can supply every witness.
- During an upgrade, witnesses of 81e0f60 ignore the hash and may describe another variant. Connected members of older releases cannot be asked, and count as witnesses.

**Cost.** A member sends three more requests per round, or some dozens without hubs. One simulated run each of `reference`, with 1,000 members, scale 8 and 3 rounds, gave, for an earlier order of the requests, a p50 of 0.741 s before and 0.755 s after, and a p99 of 0.820 s and 0.824 s.
A member that has the seal now stays `pending` while it reaches too few custodians.

**Attempt against three identities.** A further model found that the argument holds for small networks only. With [this patch](bug-w44-survey.patch), a member also needs a quarter of 16 to 64 randomly drawn ordinary neighbors to store all their columns. That applies from 192 ordinary members, and 64 for each hub and publisher, because a true seal does not imply such a quarter otherwise. The patch's test of three false witnesses passes, and fails without the survey.

These are the p99 times until acceptance in one simulated run each, with 300 members at scale 8. No run had a violation.

| Scenario | Without | With |
|---|---|---|
| `mass-failure` | 0.920 s | 0.919 s |
| `network-power-loss` | 0.909 s | 0.870 s |
| `simultaneous-restarts` | 1.172 s | 0.930 s |
| `links/slow-uplinks` | 1.996 s | 2.001 s |

They are of a first version, which drew among all connections and kept idle ones open (141, where a test allows 112). The patch corrects that, and the runs were not repeated.

**Left to try.** The attempt has not failed. It is not applied, because it changes acceptance in every large network, and has had no run on real processes, at 6,000 members or in the sweep, and no review. A publisher can also turn the survey off by registering enough hubs. In a small network, a member could instead download each column that has too few witnesses; that is not built.

**Tests.** `TestFalseSealOfThePublisherDoesNotMakeAMemberAccept` and `TestTermWithoutSealsDoesNotAvoidTheWitnesses` failed without the fix. `TestHalfOfTheOrdinaryCustodiansSufficeAsWitnesses` covers liveness.
The earlier test, with 24 members of 8 columns, is now `TestFalseSealDoesNotMakeAMemberOfASmallNetworkAccept`, and is still expected to fail. No hostile publisher was run on real processes.
Devnets of 81e0f60 and 0c6ec55 with 14 members kept accepting during a rolling upgrade to that earlier version (one run each).
