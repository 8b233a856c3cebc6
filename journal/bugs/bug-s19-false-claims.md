# S19: one peer's claims cost others bandwidth and time

Models found these by reading. Each test in the table failed before its fix.

| Cause | Fix | Test |
|---|---|---|
| Reported losses at three members lowered a measured uplink from 1,000 to 2 Mbit/s. | Each report starts pings to 16 random members. If three quarters meet no queue, the next report lowers nothing. | `TestReportedLossesLowerTheUplinkOnlyIfOtherMembersConfirmThem` |
| Any peer's `Pong` with a guessed nonce measured the queue, and cut backfill to a third. | Only the pinged peer's counts. | `TestOnlyThePingedPeerMeasuresTheQueue` |
| Requests for stripes of unknown rounds used up a rebuilder's limit. | A stripe counts once its header has been read. | `TestRequestsForUnknownRoundsDoNotThrottleRebuilding` |
| Clients' handshakes could take the whole dial budget and all of backfill's pacer. | They are charged for at most half of each. | `TestHandshakesOfClientsLeaveCapacityForBackfillAndDials` |
| Reconnecting renewed a round's request limits. | A member gets four allowances in a round. | `TestReconnectingRenewsTheRequestLimitsOnlyAFewTimes` |
| Reconnecting renewed the control allowance. | A member's is renewed once in four intervals. | `TestReconnectingRenewsTheControlAllowanceOnce` |

I rejected requiring losses at most active peers: between rounds, three peers that keep sending are most of them.

**Cost.** Up to 16 pings a second while losses are reported.

## Uplinks of up to 5 Mbit/s

The first version of the check left these out, because its pings would add to a real overflow. I simulated it on every uplink, with one run of each scenario:

| Scenario | p99 of acceptance, before and after | Uplink estimates within 30%, before and after |
|---|---|---|
| `all-links-fall`, worst round | 10.5 s, 10.4 s | 28%, 34% |
| `slow-uplinks` | 2.06 s, 2.08 s | 100%, 100% |
| `congested-uplink` | 9.2 s, 12.5 s | 88 to 94%, 81 to 88% |
| `reads-on-slow-links` | 5.2 s, 5.9 s | 79 to 88%, 75 to 88% |

The two scenarios with the slowest uplinks got worse without any hostile member, so I did not keep the change.

I then simulated a threshold of 1 Mbit/s with seeds 1 to 8, and kept it. It added no violation of a promise.

| Scenario | Median p99 of acceptance, before and after | Uplink estimates within 30%, before and after |
|---|---|---|
| `all-links-fall` | 9.5 s, 9.4 s | 87%, 87% |
| `slow-uplinks` | 2.0 s, 2.0 s | 100%, 100% |
| `congested-uplink` | 12.1 s, 12.1 s | 82%, 82% |
| `reads-on-slow-links` | 5.1 s (3.6 to 8.4), 5.5 s (3.6 to 7.6) | 87%, 84% |

## A false claim of a 64th column

Such a claim made a member download 63 columns at doubling intervals. After one failed gathering, a member now gathers one random row first, and the other rows only if that one is recoverable. With 16 rows, five minutes of false claims cost 75 columns instead of 361 (`TestFalseClaimCausesOnlyOneDownloadOfAllRows`). A repeated gathering starts later by the time of that probe. The first has none, so the usual recovery is not delayed.

## Memory of `gossipsub`

The library records each peer's extensions at its first message, but frees the entry only if the stream has version 1.3. Counting its entries after 20 clients each showed none left for that version, and one for 1.2.
Every release speaks 1.3, so nodes now serve no other version. `TestOnlyVersionsWhosePeerStateIsFreedAreServed` fails without that.

## Still open

- Three members can lower the estimate of a node with fewer than eight member peers, since they are enough to fail a check there. Any other uplink can still be lowered by a first report, or while a round delays the pings. Slow and unmeasured uplinks have since been given the check ([link-state](../decisions/link-state.md)), which supersedes the threshold of 1 Mbit/s above and below.
- A false claim of a 64th column causes one download. If the claimant has that column and serves only the probes, it causes a few, at doubling intervals (`TestFalseClaimCausesOnlyAFewDownloadsOfAWithheldRound`). A member can also overstate its rates until its children leave it. In both cases the claimant can pass any probe and then stall, so only the real transfer disproves it.

A further model's review found that this holds: without the threshold of 1 Mbit/s, the median p99 of seeds 1 to 8 rose from 11.7 to 12.7 s in `congested-uplink` and from 5.4 to 5.7 s in `reads-on-slow-links`, with no violation, so that fix only exchanges one delay for another.

One lead was left unchanged: the shaper writes to the socket under its mutex. It is paced to under 5 Mbit/s, and I found no way for a peer to block that write.

## A fifth that claims fast links

Consent limits custody, but not link rates. A silent fifth that advertised 1 Gbit/s raised the mean uplink so far that the others lost half of their relay roles. The plan now caps rates so that the fastest fifth has at most half of the weight (`TestFifthThatClaimsFastLinksLeavesTheOthersRelays`).

| 300 members, scale 8, `--configure-rates`, two rounds, one seed; simulated | Seal, p50 | Acceptance, p50; p99 |
|---|---|---|
| A silent fifth with home links | 0.74 s | 0.82; 0.95 |
| It claims 1 Gbit/s: before the cap | 1.36 | 1.45; 1.87 |
| With the cap | 0.86 | 1.00; 1.58 |
| An honest fifth has 1 Gbit/s: before the cap | 0.52 | 0.724; 0.760 |
| With the cap | 0.54 | 0.729; 0.763 |

The remaining delay is open. `TestSilentFifthCausesNoFurtherRepairsByClaimingFastLinks` is an expected failure: the claim raises the others' repair requests in a first round fourfold.

## Chosen node IDs

The plan's means come from the 512 lowest node IDs, and the typical rates from the 256 lowest. A search of some thousand keys finds such an ID, so 257 admitted members set the median in a network of any size.
A model made the 260 lowest of 1,200 members silent in `protocoltest`, with 8 hubs, the rates and rows of scale 8, configured rates and one seed:

| Their claim | Acceptance of the others in two rounds, p50 | p99 |
|---|---|---|
| The true rate | 0.85, 0.85 s | 1.50, 1.20 s |
| 1 kbit/s | 1.85, 1.90 | 1.95, 1.95 |
| 100 Gbit/s | 3.85, 3.80 | 9.75, 9.10 |

They are over a fifth of that network. The delay with 260 of 6,000 was not measured, but the mean is falsified there too (`TestTwentiethWithTheLowestNodeIDsCannotSetTheMeanUplink`, an expected failure).

This is open. These fixes were considered, and none was built:

- Measure all records. That is sound, since an honest member states its rates once they are not typical. But each record would then change the mean, which must be rounded before layouts can be reused, and each directory would cost a pass over all records.
- Take evenly spaced records. Every join then changes the sample, so nodes with slightly different directories disagree on the trees.
- Rank the IDs by a hash with the registry's digest. Every registry then changes the plan, and makes further members sign new records.
