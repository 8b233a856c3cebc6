# Reviews of tests that were changed after they failed

The author of this file is a model that wrote none of the product. Both tests were changed before their first commit, so their first
versions were reconstructed from a description. All figures are from the simulator at d69894d.

## `TestDialsToCoverMembersFitTheirLinks`

The bound had gone from half a period (25% of the link) to a whole one, and the run from 4 intervals to 2.

**The first version was wrong.** It fails with 1.152 s against 1 s, and with the same figure if members never dial a cover member: replacing
the 19 killed custodians alone exceeds the bound at 500 kbit/s.

It also showed a small, real excess. The delay between dials is limited to two intervals, here 24 s instead of 38.4 s, so handshakes reach
32% of the link, not the documented quarter. That peak comes after the second interval. It is within the handshake budget of 50%.

**The second version was too weak.** The replacement runs for 4 intervals. It has the first bound at 1 Mbit/s, where the delay is below its
limit (20% measured), and a bound of 40% at 500 kbit/s. It also requires that members do connect.

| Defect in `cover.go` | Second version | Replacement |
|---|---|---|
| No spacing; `coverDialSpread` of 1; no delay before the first dial; no jitter; a limit of one interval | fails | fails |
| No dial at all; `coverDialSpread` of 2; two dials per turn; only the first cover member is dialed | passes | fails |

The test's observers run concurrently and wrote to one map without a lock, which they now have. The race detector did not report this in one run.

## `TestFullCustodyNodeOnASlowLinkDoesNotRebuildAHealthyRound`

The router's queue had gone from 100 ms to 4 s.

**The first version was right, and the change hid a product fault.** A stripe is to be rebuilt once none of its chunks has *arrived* for 250 ms,
but `rebuildStripe` measured from the last *verification*. After a loss, nine chunks arrived at 1.761 s and waited for a verification batch.
The rebuild started at 1.812 s, before that batch was due. It costs CPU time and gives no wrong result.

| Seeds out of 20 with a rebuild, 100 ms queue | 800 kbit/s | 1, 2 and 5 Mbit/s |
|---|---|---|
| d69894d | 9 | 0 |
| An arrival also counts as the stripe's progress | 0 | 0 |

The test now runs with both queues. With the fix, both detect a delay limit that ignores `expectedDuration`, but only the default queue
detects a `rebuildStallTime` of 150 or 50 ms. Its gap between arrivals is 246 ms, so a change to the network model can turn it into a real stall.

## `TestVariantThatCannotBeStoredIsBackfilling`

This section and the next ones describe 9e32510. Their author is another model that wrote none of the product.

**The first version was wrong.** It called `buildSecondVariant` again to get the variant's ID, but each call draws new commitments.
The member had received `af73…` and `dc34…`, and a further call returns `97b9…`, for which `unknown_round` is the right answer.

**The second version is as strict.** The ID in the notice differs from the stored variant's. The test fails without the fix, and also if no hash is ever
unknown, if pending variants are matched by round number alone, or if only the first header of a conflict is listed.
It passes if only the second is listed, because its first header is already stored.

## `startNode` in `gossip_test.go`

Declaring every peer a member keeps the earlier tests as strict as they were: they now take the path that every peer took before the filter.
`TestMessagesOfNonMembersAreDropped` has its own registry, and failed in 10 runs of 10 without the filter.
`Test63ColumnsAreUnavailableAnd64AreRebuilt` runs `gossipsub` with a real registry, and passes.

## The tests of the fixes after d69894d

Each fails when its fix is reverted or disabled: 60ee320, 59927f5, 72842eb, 2e04df8 (the default queue), a58121a (both tests), b6e3b46, 5ba3d62, 1cfb272, eff3366 and 0eab22d.

## `TestSlowUplinkLeavesCapacityForRetransmissions`

This section and the next ones describe 8e84f9c, in simulation. Their author is another model that wrote none of the product.

**The timeout of 5 minutes was wrong.** 124 columns of 48 rows are 12.5 MB, or 399 s at 250 kbit/s. The scheduler's
wire overhead and the extra eighth make that 485 s.

**Nine minutes is strict.** The test needs 515 s of the 540. Without the extra eighth it fails by a disconnection, which no timeout
hides, and with a quarter it fails by the timeout. The timeout applies to each client in turn, but the first client takes nearly the whole time.

## `addFaultPeriods` in the checker

**The first version was wrong.** In both drivers a resume starts no process, but the checker expected acceptances from a node that was
stopped, paused and resumed. Seed 2713 fails at 6b2c1a7 and passes at a34b2c8, which changes only the checker.

**The second version is as strict for every node that runs.** The two differ only for a resume of a node without a process.
One new case requires a violation after the resume of a running node. The other fails if a resume ignores `hasProcess`.

## The withholding publisher after its restart

**The first version was wrong.** The history's `RevealAt` told the checker that the round was obtainable, but the restarted publisher
never revealed it, and only 40 columns were released. Seed 1808 fails at 4b3387b and passes at f94a633, which changes only the lab.

**The second version is as strict.** The checker, the schedule and the reveal time are unchanged, and the restarted publisher sends nothing
of the round before that time. The process runner does not set `ReleaseAge`, so the same schedule would still give a false violation there.

## Seed 3359

**4b3387b fixes it, by cause.** The seed fails at its parent. It pauses both full-custody nodes for 40 s; they resume with the buffered header
of round 14, and one obtained round 17 too late. They are the only nodes that repeat their catch-up.

| At 8e84f9c, with 0 to 3 extra random draws at the late header | Runs with the violation |
|---|---|
| With the repeated catch-up | 0 of 4 |
| Without it | 4 of 4 |

## `TestStallTimeoutStartsWhenTheConnectionBlocks`

This new test isolates the reset of `progressAt` in `reviewReaders`, and fails without it. Sending a reply also resets that time,
so the test has another component's chunk block a connection whose reply has waited 100 s for the uplink.

## `TestHorizonFallsWhenThePublisherResumes`

This section and the next one describe 7987578, in simulation. Their author is another model that wrote none of the product.

**The first expectation was wrong.** A member cannot tell a header that was released late from one that was delayed. The repeated catch-up shows
that round 2 is the newest, not when it was released. Round 3 may therefore follow at once, and a horizon of 2 would call it unknown.

**The second version is as strict.** It is still an equality at every member, and after round 3 it requires the lowest possible horizon.

| Defect | Second version |
|---|---|
| The repeated catch-up never ends | fails, as the first version did |
| `newestDelay` is ignored, is always one interval, or is two intervals after a catch-up | fails |
| `newestDelay` is 0 for a header that is late by less than an interval | passes, but seed 4307 fails |

Neither covers [two consecutive late headers](third-promise-check.md#repeated-at-7987578).

## The tests of c194a8f, 0334b22 and 7987578

`TestRefusalOfAHedgeDoesNotCancelASlowRebuilder`, `TestStallingAnnouncerDoesNotDelayBackfill` and seed 3705 pass, and each fails when its fix is disabled.

## Tests changed or deleted between 0246dc9 and 0f9666f

The author of this section and the next ones is another model that wrote none of the product. "Mutated" means that the test was run with the defect injected, and failed. The other verdicts come from reading.

| Test | Change | Verdict |
|---|---|---|
| Six witness tests, and the API's two for `resume` | Replaced by `election` | Gone on purpose: a publisher always needs a quorum. The old disk, the stale half and the restart of all nodes are kept, with the exact parent. |
| Horizon tests | They read a column instead | Stricter: no round above 0 may be unknown. `TestHorizonFallsWhenThePublisherResumes` went with the horizon. |
| `unknown` in the serving, reader, API and alt-DA tests | Now `backfilling` or `unavailable` | On purpose. They are still equalities, and the provable cases are still `unknown`. |
| `TestHeadersAreNotStoredWhileCustodyIsProvisional` | Sets the flag after every step | As strict. Mutated. |
| `TestOperationCounts` | 5 reads at `Open` instead of 2 | Still exact. `Open` now reads the newest header. |
| `TestMalformedInputEndsSession` | Two paddings replace type 255 | As strict. Unknown types are skipped on purpose. |
| `TestBadCopyDoesNotDisplaceThatOfTheParent` | The sender is made a non-parent | As strict: that was always its premise. Mutated. |
| Three padding tests | Deleted | Gone with the warm-up. Probes had the same risks and no such test; see [the review](live-path-review.md). |
| Backfill and rebuild tests | Count stripes, tasks and requests | As strict. Timeouts and byte limits are unchanged. |
| The reader's window test | Deleted | Gone with that window. `fetch` tests its own bound and order. |
| `TestTCPFlowYieldsToLoss` | Its first version was never committed | Strict. Mutated: 34,615 drops against a limit of 192. |
| Shaper, CSV, problem, markup and false-acceptance tests | Moved | Each has a successor in its new package. |
| Full-disk and copied-segment tests | One more node | As strict. The network needs a quorum. |
| `TestFailedSyncDelaysTheRound` | Reversed: the round is released | On purpose. The store refuses a verdict without its columns, and a simulation with the publisher's disk full at a release has no violation. |
| `TestHeaderObservedDuringADraft…`, `TestLostCheckpoint…`, `TestRestartResends…` | Replaced by tests of terms | A term ends with its process, so no second header can arise. An unanswered submission no longer keeps its reference; see below. |
| `TestOpenRejectsAnotherKey` | Deleted | The queue has no key. `init` and the node test that refusal. |
| The publisher's two fuzz targets | Deleted | **Lost, and restored.** |
| 19 pinned sweep seeds | None | Same schedules, now with the real publisher, but without link conditions or term faults. Only seeds 9 to 16 have those. The protocol's timing has changed, so a pinned seed need not reach its original fault. |

## `TestPowerLossAtEveryOperation`

**The first version was right, and the change hides a product fault, which was open at this review.** It required one copy of every queued submission. The second requires
that only if the first attempt was answered. At 5 of 62 crash points the power fails between a certificate and the ledger's fsync, and the next
term publishes a second certified copy. No data is lost, but a retry is then not published once. The test now also allows only one copy in each term.

## `TestBackfillSlowsWhileTheRoutersQueueGrows`

The bound had gone from no drop to 1% of the packets. **The second version passes without the queue monitor.**

| At 12 Mbit/s | Drops | Mean spare rate |
|---|---|---|
| With the monitor | 9 of 4,659 | 16 Mbit/s |
| Without it | 6 of 4,504 | 25 Mbit/s |

The product misses the first bound: with eight seeds, drops ranged up to 58, and the spare rate stayed at 18 Mbit/s or more in at least three.
`TestSpareDownlinkFollowsTheQueueingDelay` now tests the monitor alone.

## Relaxed rules of the checker and the simulator

| Rule | Verdict |
|---|---|
| An acceptance in the publisher's partition does not start promise 5 | **Weaker than the promise**, and a documented gap. The simulator exempted every partition; it now needs a partitioned publisher, as the checker does. |
| An unconfirmed advertisement is not checked | Too weak: that included restarts with an intact disk. It now applies only after a wiped or restored disk. |
| With one lying voter, a certified round may be superseded | **Weaker than promise 6**, which names no such condition. Two majorities may share only the liar. |
| Superseded and interrupted rounds need no verdict; a publisher's own waits for the certificate | Follows from terms. Accepted rounds must still be recoverable. |
| The count of released rounds is checked only with one term | Replaced by `checkProgress`. |
| Deadlines use a link's lowest rate of the run | Affects only scenarios whose rates change. |

## The fixes of the fourth promise check

The author of this section is a model that wrote none of those [15 fixes](fourth-promise-check.md), which it read at 3e34464. It wrote the corrections below, which are [reviewed in turn](#review-at-7284414-and-84eab30).

| Fix | Verdict |
|---|---|
| 1 | Right, with one limit: it does not count intact disks if no answer has a header with a term. Half of the voters, all wiped, and silence from the rest then revoke every round. |
| 2 | **Incomplete, and corrected.** It suspended only if the registry's committee had a quorum. With eight added members that never started, the previous committee kept certifying, and a run lost acknowledged references from `list`. It now always suspends. |
| 3 | **Incomplete, and corrected.** The 2 s started once and ended only at the next claim. A candidate whose quorum left and returned did not wait, and superseded a certified round in simulation. Each poll now restarts it. |
| 4, 5 | Right. Both were mutated. |
| 6 | Right. |
| 7 | Right for completeness. Its price is a duplicate in `list` while any holder is down; see [retries.md](../decisions/retries.md). |
| 8 | Right for one stolen key. With both old keys a thief can sign a committee and its certificate. Members now refuse that; clients do not, which is now a stated assumption. |
| 9, 10, 11, 14 | Right, by reading. |
| 12 | It changed no code. |
| 13 | Right, but a round could still be certified after it was given up, and so be listed twice. The publisher now stops collecting its receipts. |
| 15 | Right. With three publishers, the first table may come from another wiped one. |

**`TestWipedVotersRejoinARunningTerm`: the first version was wrong.** One intact voter of seven cannot exclude a higher term that the five wiped ones granted and the dead one remembers.
The replacement is as strict: it fails without either half of `hasAllHistory`, and needs the readmitted voters for its last certificate. The old faults remain in a test that requires progress once the last voter answers.

**The listing tests' release times: as strict.** The headers had no times. At 1 s per round the count of 32 still decides, and the test fails for 31 and for 33.
No test noticed half of `MinAbandonmentDelay`; `TestRoundIsSkippedExactlyAtMinAbandonmentDelay` now does.

## Tests changed with the record of retries

These are described by their author, and [reviewed below](#review-at-7284414-and-84eab30).

- `TestPowerLossAtEveryOperation` again requires exactly one copy at every crash point. Its mock network now answers certificate queries, and forms no certificate after a kill or a query.
- `TestRoundWithoutACertificateIsAbandonedInOrder` required a second certified copy of a submission behind an abandoned one, which contradicts the retry rule.
  `TestOnlyTheSubmissionsOfAnAbandonedRoundArePublishedAgain` has the same faults, timing and round number, and requires one.

## `TestUpdatesDoNotTakeWipedVotersForANewNetwork`

Described by its author, and reviewed below. Before its first commit it expected the warning of `--replace-committee`, but its five members keep 40 columns, so the command refuses earlier.
With the same faults it now requires that refusal, and `TestNetworkWithoutARoundRotatesItsKey` requires the warning.

## The order in `TestOnlyTheSubmissionsOfAnAbandonedRoundArePublishedAgain`

Described by its author, and reviewed below. It required the successor before the abandoned submission. With the same faults it now requires the order of the uploads.

## Review at 7284414 and 84eab30

The author of this section is a model that wrote none of the product. It wrote the replacements and new tests that it names, and nobody else has reviewed those.

| Test | Verdict | Defects with which it fails |
|---|---|---|
| `TestPowerLossAtEveryOperation` | As strict as its first version | No tentative record; no blocking of a retry; an absent certificate ignored, or taken for one; a restored record confirmed without a query |
| `TestOnlyTheSubmissionsOfAnAbandonedRoundArePublishedAgain` | **Weaker at 6079735: it asserted the loss of order that its predecessor forbade.** As strict since 84eab30. | No restart; abandonment one round early; since 84eab30, a successor that overtakes |
| The two tests of a rolled-back voter | The first is unchanged, and the second adds a fault | No wait; 500 ms instead of 2 s; the second also without the reset in each poll |
| The two tests of a live committee's replacement | Stricter: a fetch could not show a superseded round. They no longer rotate the key too; the promise check does. | No suspension; the second also with a suspension only at a quorum |
| `TestUpdatesDoNotTakeWipedVotersForANewNetwork` | The first expectation was wrong. Its faults and the check of acknowledged data are unchanged. | `checkAnswers` accepts any answers |
| `TestDirectoryIsDownloadedOnlyAfterAFailure` | **Weaker: it retried until it passed.** It has its first assertions again, in virtual time on sockets in memory, and passed 1,100 runs. | A download in a random minority of reads, in 4 of 40 runs |
| `devnettest.Publish` | **Weaker: it retried `not_certified` for 2 minutes. Reverted.** The test of 30 nodes then passed 4 of 4 runs on 2 cores beside a lab network. | Not mutated |
| `TestHostsRunResumeAndMerge` | The first version asserted speed, but **the second passes if discovery never ends.** `TestDiscoveryCompletesAcrossHosts` now requires that. | Not mutated |
| `TestEventContractUnderChurn` | The first version was wrong: any delay causes a probe. It now skips only empty padding. | Not mutated |

By reading:

- `TestNetworkThatLosesAcceptedRoundsIsDetected` (20 s instead of 4 s) and `TestSharedHostsDelayAcceptanceAndReportTheirLoad` (4 cores instead of 6) changed only what sets up their premise. Their assertions are the same.
- 25 fault schedules and 3 process scenarios now need `COLONNADE_LONG_TESTS`. They are unchanged, but a plain `go test ./...` is weaker.
- The fixes of the [cold start](../decisions/slow-cold-start.md) changed no existing test.
- The simulator's exemptions of 2a59aa4 hide nothing that was checked for a reason: an empty round has no columns, and a member that did join was already exempt.
  A modeled digest that depends on a submission's length is right too, because a real one does.
- 19fc6c6 is as strict as promise 5. The storage deadline restarts only after a period in which the promise's condition failed and the round could not be rebuilt.
- b4367a7 **changes the workload of failing seeds:** a permanent kill of the publisher moves from round 1 to round 3. Those runs had no acceptance to check, but the sweep no longer has that case.

Four defects passed all tests of their packages. Each now fails a new test.

| Defect | Test |
|---|---|
| The collector still certifies a queried round | `TestQueriedRoundIsNotCertifiedWhenTheQuorumReturns` |
| A certificate is pushed before the tentative record is written | `TestNoMemberStoresACertificateBeforeTheTentativeRecordIsWritten` |
| A restart reverses a namespace's queue | `TestSubmissionsOfOneUncertifiedRoundArePublishedAgainInOrder` |
| A successor starts behind a sealed, unsigned round (only the tests of order were run) | `TestNoSubmissionStartsWhileItsPredecessorIsBeingEncoded` |

## The lab's rules at 79cf630

A model that wrote none of the product read the changes in [lab-faults.md](../decisions/lab-faults.md), and mutated none. These rules demand less than the promises did:

| Promise | Rule |
|---|---|
| 1 | A publisher owes no verdict, even on a certified round. The separate promise check requires one for every acknowledged round. |
| 3 | After a wiped or restored disk, the advertisement may shrink until it is confirmed. |
| 5 | An acceptance by a partitioned member, while a publisher is partitioned too, starts neither the promise nor its deadline. |
| 6 | One lying voter disables the rule against superseding a certified round for the whole run, even if truthful voters of the new quorum knew that round. |

The others correct the lab: a read by number of a superseded round, a link's lowest rate, empty rounds, members that never joined, a slow disk after its fault,
a snapshot of an empty disk, and the first variant of an equivocated round.

## Tests and rules that changed with seals and checkpoints

The author of this section is a model that wrote none of the changes. It read every changed or deleted line of the tests, the checker and the simulator's own checks from 0c6ec55 to 00e6577.
The verdicts come from reading. No defect was injected, and tests that were only added were not reviewed.

### Objections

| Change | Why it was weaker | Outcome |
|---|---|---|
| The checker believed a seal's flag for reduced durability. | A publisher that always set it needed no majority of ordinary custodians, and narrowed the condition of promises 5 and 6. | Fixed: the checker must find an uncovered column itself. |
| A releasing publisher was no custodian after any recent fault. | The product allows that only if its disk refused the round. | Fixed: only a full disk. |
| A run without any release passed if every publisher was killed at some time. | That included a publisher that never released and was killed at the end. | Fixed: only within three rounds of the planned first release. |
| The start of a term restarted the bound on a submitter's wait. | Repeated elections could hold a request for ever. | Fixed: only a checkpoint does. |
| A dial that meets the client limit is no violation of promise 3. | The promise excuses a documented limit, and the lower one under load was not documented. | Fixed in `docs/transport.md`. |
| `TestOtherMembersNeitherGetNorGiveTokens` and `TestRecordsOfAnOrdinaryMemberAreIgnored` were deleted with replication. | `OperatorToken` still passes between publishers and grants the operator's rights. The guard existed, but no test sent that message from a member. | Fixed: a test sends it from a member and a client. |

### Weaker, and justified

| Change | Justification |
|---|---|
| Rounds without a majority or a publisher are expected to be sampled, not accepted. The liveness limit applies to sampling, and acceptance has its own. | Promise 1 now says so. The tests in which the publisher or the majority returns still require the acceptance, unless the round was superseded. |
| Six election tests, the stale majority's scenario and the rule "no round was released" use more voters. | An election takes more than three fifths. A bare majority is now tested to elect nobody, and to keep an existing leader. |
| One restored voter of 7 is tolerated instead of three. | This is a real loss for disks that are restored by copying, and a gain for rollbacks in place. The design chose it, and the changelog and the assumptions state it. |
| The condition of promise 5 also needs half of the ordinary custodians in a small column, and an outage is judged per column. | Promise 5 says so. A final fetch must now succeed whenever 64 columns are reachable. |
| A dishonest signer counts as having stored a sealed round. | It counts as down under promise 5. |
| A rise of custody is not required if it was refused, never confirmed, or lost with the disk inside the partition in which it was made. | The first two were not confirmed to the caller, and no copy of the third remains, which is a stated assumption. |
| A node is not blamed for failed dials while it has no relay or nobody can learn its address, nor for requesting a round that it has pruned. | No implementation could answer in the first two cases, and the third is outside the window. |
| Another namespace waits behind a stalled round. A different chosen key is a new submission. A retry has one counted copy, not one certified copy. | Checkpoints decide rounds in order, and the manual describes all three. |
| The tests of absent certificates, the doubtful state of `list`, the instance ID, the assumed uplink and the rest of replication were deleted. | Their mechanisms are gone, and the behavior that remains has new tests. |
| Several ranges give 200. QUIC packets no longer grow. The tree vectors and the pacing rate have new values. | Each follows a deliberate change of the product, and is still an exact expectation. Old and new nodes can now plan different trees, which costs only time. |
| The new test of a stalled hub ignores the hubs' own watches, and the new rule for a stalled queue skips rounds with fragments. | Neither existed at 0c6ec55. The test still requires no pull from any member, and that chunks were repaired. |

All other changes are as strict as before or stricter. The exemptions for the publisher's partition and for a lying voter are gone, and so is `postponePublisherLoss`.

Two limits of the lab remain. The simulator now answers `standby` itself when a publisher has no term, so it never queues a submission there, which is the path of [the revoked token's fault](fifth-promise-check.md#findings).
And one failed host in a run of real processes disables, for that whole run, the rules that need every node's commits.

## A model's reading of the assumptions, the pairing and the checkpoints

A model that had read only the README and `docs/promises.md` explained the nine assumptions in its own words, and then compared that with the code. No person took part.
It had each condition and consequence right, but could not tell how long a voter counts as restored, whether a wiped one counts (it does, beside a restored one),
what to do about `never_started`, which tokens a lost round revokes, or which key is rotated. Those sentences were rewritten.

It found no fault in the vector pairing or in `SumLists`. Products, squares and the final exponentiation agree with gnark-crypto on operands with zero and maximal limbs.
Reading found none in the rules of seals, votes and elections. These defects each failed a new test before their fix; the first four published a retry twice.

| Defect | Test |
|---|---|
| The rounds of an outage, committed together, counted as the whole loss timeout | `TestBacklogOfCommitsDoesNotEndTheLossTimeout` |
| The timeout started at any round's first failed read, even if that round was read later | `TestEachRoundHasItsOwnLossTimeout` |
| A publisher took its disk to have the keys of all its earlier terms, even after a wipe | `TestRestartedPublisherAwaitsARoundFromBeforeItsDiskWasWiped` |
| Time with certificates but without seals counted toward the retry window | `TestTimeWithCertificatesButNoSealsDoesNotShortenTheRetryWindow` |
| `known_term` could have 1 MiB in each of a client's 1,024 queued requests | `TestCheckpointRequestWithAnOversizedTermIsMalformed` |

## The corrections of the fifth promise check

The author of this section and the next is a model that wrote neither the product nor that check. It judged [the corrections](fifth-promise-check.md#corrections-to-the-check) by reading the current rules; their first versions were not kept.

| Correction | Verdict |
|---|---|
| Refused connections; absent followers | The first version was wrong. A running node must still answer, and every follower that started must see every entry. |
| A publisher need not accept an uncertified round of 0c6ec55 | Justified: old rounds keep their verdicts. Members, and publishers in sealing terms, have no exemption. |
| The audit's default timeout | Justified: the promises apply to default settings. |
| The audit may omit a round with 64 verified columns | The first version was wrong. In nine runs, 17 such rounds had 64 to 76 columns, of which 51 to 62 were advertised. But no rule noticed a recoverable round that was called lost; one does now. |
| The old client's two faults fail no run | Weaker, and justified: a released binary cannot change. The current client has no exemption. |
| The rule for finding 5 | Stricter. |

## Tests and rules that changed after 00e6577

| Objection | Why it was weaker | Outcome |
|---|---|---|
| The simulated registrar retried until a quarter of the bootstrap nodes had a registry (dd37f8d). | That is up to 9 nodes, and the real client visits 3. | Fixed by ef60b6e. |
| The test of an undecided round ignored the exit status (0ccc45c). | Such a round did not by itself fail an audit. | Fixed by 19316b7. |
| The time in which a link was flooded extended three deadlines and excused timeouts (facc7cf). | No promise has that exception, and such a link still passed about 30% of the node's packets. | Reverted by a0e2938. The misses are a known gap. |

| Other change | Verdict |
|---|---|
| No commit deadline for a node that first starts within a quarter interval before the release | Stricter than 0c6ec55, but **weaker than the strictest reading of promise 5,** which excuses only a node that joined after the round. In seed 53216 a member started 1.7 s before the release, and stored its columns after 21.8 s instead of 13.2 s. Accepted, because a rise of custody has the same allowance. |
| No rebuild deadline for a round that was superseded before its 64th column and that nobody accepted | Justified: it is not in the chain, and the other rebuild rule already skipped it. |
| `TestRequestThatWaitsForTheServerIsNeitherEvictedNorTimedOut` has an `evictionAge` of 500 ms instead of 1 ms | The first version asserted that a write takes under 1 ms. The second fails if `waitingSince` is not cleared at a request's start or after a read. Neither version notices a read deadline that stays set. |
| A standby's copy counts for an acceptance with reduced durability (f9b6c3b) | Weaker, and justified. It applies only if undisturbed members cover under 64 columns. The seal still needs a majority of all custodians of 64 columns, which shares a node with any surviving half. The rule for certificates is unchanged. |
| The load tests spend one unit instead of `CostHedge` | As strict for the budget. They no longer fix the cost of a hedge, which changed on purpose. |
| `FuzzParseRange`, the timer's tests, the first checkpoint's setup, the test of blocked consumers | As strict or stricter. |
| The field timeline is 30 s shorter, and its audit makes 17 concurrent requests instead of 6 | It has the same faults, but the slow link lasts 20 s instead of 24 s. The report is stricter: a missing host or fetch fails it. |

## A reused key before its commit

A model that did not write 9891f9c reviewed it. **The fix is right:** a conflict with a queued submission is now retryable and queues nothing, and `ErrKeyReused` comes only from the table of committed submissions.

**`TestIdempotencyKeyBelongsToItsBytesAndNamespaceUntilItExpires` is stricter.** Its old expectation was the fault itself. It now requires `ErrNotCertified` before the commit and `ErrKeyReused` after it, with the same totals, and fails when the fix is reverted.
It has no deposed leader, so it tests the rule and not the whole failover. The comment on `ErrNotCertified` omits the new case, in which the submission is not queued.

## Tests, rules and models that changed after 875f754

A model that wrote none of these changes read every changed line of the existing tests, the checker, the simulator and the scenarios, up to the commit of the [sixth promise check](sixth-promise-check.md).
No generator, workload, seed or deadline of the sweep changed. The verdicts come from reading, apart from one injected defect. Tests that were only added were not reviewed.

| Objection | Why it was weaker | Outcome |
|---|---|---|
| `TestDialsToTemporaryCustodiansFitTheirLinks` left constrained members out of its mean, after that fell to 3.47 against a limit of 3.5. | It then required nothing of them, not even one source. | Fixed: each needs a custodian or the publisher. The others keep the old limit. |
| The transport's keep-alive moved from 15–20 s to 25–30 s, and the model's stayed at 15 s. | A simulated node notices the restart of a silent peer about 10 s sooner than a real one, unless the protocol pings that peer. | Open for publicly reachable nodes. Clients and nodes behind NAT have the old period again. |

| Change of the checker | Verdict |
|---|---|
| A reply counts for a new disk only if its request began after the disk loss. | The old rule was wrong. A new case shows that a later read still counts. |
| A seal of reduced durability needs no 64 columns on ordinary members. | Weaker, and justified: the design allows that seal, and the liveness rule demands it. The checker must still find an uncovered column itself, and counts the majorities. The rule for certificates is unchanged. |
| For such a seal, a publisher is down for the columns that it withholds. | Justified: a custodian that serves nothing is not up. |
| A run may have no acceptance if too few honest custodians remain for any seal. | Justified by promise 1. Such a run still checks sampling, but says nothing about acceptance. |
| A process that ends within 100 ms of its start on an empty disk counts as a wipe. On real processes that is 1 s. | Justified for the simulator: no implementation can remember a start that it could not write. The limit of 1 s is generous. |
| A rise of custody counts toward a seal if the node has committed all its columns. | The old rule was wrong: it ignored real copies. A risen node that stored nothing still counts against the seal only if the publisher must know of it. |
| A certificate that a publisher forms within 1 s of resuming is no evidence that wiped voters have recovered. | Justified: its receipts precede the pause. Any later certificate restores the demand. |
| The ending repeats after a late acceptance or acknowledgement. | Stricter for that round, which was judged against an older inventory. **Slightly weaker for the others,** because the first inventory is discarded. Their deadlines have separate rules. |

| Change of the model | Does the product do that? |
|---|---|
| A client waits 8 s for a handshake instead of 5 s. | Yes, by `clientHandshakeTimeout`. The read's limit stays at 10 s. Clients of earlier versions have neither this nor the repeater. |
| The shaper, the repeater and the limit for unvalidated addresses | Yes. The first two are the product's own package. The model knows a dialer's class, while the product infers it from the connection ID, and so takes an older member's handshake for a client's. |
| An answered handshake flight is not sent again, and a duplicate packet is ignored. | Yes, as QUIC requires. The old model was too pessimistic. |
| The starved mode of the transport, deferred timers and the socket's lag | These exist only in the product's drivers, so no sweep exercises them. |

| Change of a test | Verdict |
|---|---|
| `TestStripeRequestFromANonMemberIsIgnored` compares the bytes before and after the request. | As strict. It fails when the membership check is removed. |
| `TestOnlyAnOverloadedNodeLimitsOptionalWork` runs for 8 s instead of 3 s. | As exact. The budget now refills by running time, on purpose. |
| `TestControlMessagesPassBothWays` uses another control message. | As strict. The socket now consumes the timestamp itself. |
| New tests of shaping, pings and timer slack changed with their mechanisms. | Each still has exact expectations. One tolerance of the shaper rose from 2 ms to 4 ms. |

## Tests, rules and lab behavior that changed between 81e0f60 and 16a36b0

A model that wrote none of these changes read every changed line of the existing tests, the checker, the lab and the scenarios. "Mutated" and "old version" mean that it also ran the test that way.

| Change | Verdict |
|---|---|
| `TestFallBesideATCPUploadIsFollowedWithinThreeRounds` allowed a quarter of 48 uplink estimates to be wrong, instead of none of 6. | **Weaker for its seed, and now limited to a sixth.** The old version fails by 0.3 points. It had passed by chance: the new one finds 1 wrong estimate at 81e0f60 and 2 now. P1 stays open. |
| The simulator's `queue_full` for a slow submission (50631c6) | **Too weak, and corrected.** It was excused from half a retention window on, but the product waits three quarters. |
| With a standby, replies to the lab's submitters without a key count as lost (50631c6). | Justified by W16: after a delivered reply, equal bytes are a new submission. The rule for retries is unchanged. No sweep now shares deliveries without a key; the publisher's tests do. |
| The lab confirms a pending launch once every voter has answered. | Follows from L2 and W60. Liveness after most voters lose their disks now assumes an operator. |
| No acceptance deadline until the newest term has released a descendant; three sealing tests release one. | Follows from L1. Their deadlines are unchanged, and `checkProgress` demands that release. |
| Tests that expected acceptance without a quorum, or in a small network without its full-custody nodes (1718d3e, `certification`, `sealing`, `seal`, `devnet-no-full-one-member`) | Follow from L1, L5 and H35. They now require sampling first, and acceptance after the return. |
| The migration tests give their voters a vote file. | Right: 0c6ec55 wrote one. The old version fails, because voters that have rounds of a term and no vote now count as wiped (L2). |
| `TestNetworkSetUpWithCommands` starts its third member, and waits for a set. | Follows from W27. The old version fails: before the first round, a wiped member states no set while half of the others have never started. H25 records that limit. |
| The publisher's tests abandon a request before its retry, and mark generated keys. | Follow from W16, with the same equalities. The test of an unreadable round is stricter. |
| The probe tests (1be9d7c, 55e8163), and the test of a stored token | As strict. Mutated; see [T4](../bugs/bug-t4-flaky-tests.md). |
| `link/recovery_test.go` | The old test is unchanged in a helper function. The partial partition is an addition. |
| Updates on a full disk, two reporters for back-pressure, an abandoned round's count, certificates for a range, `--yes` and named members, the flag for reduced durability | Follow from H7, S15, W57, W33, L16 and L8, with exact expectations. |
| The checker's other rules, the model of checkpoints, the registrar's tests, the scrub's test and the mocks | As strict or stricter. |

## The adapted reproducers

The same model read the changes to the scripts that show the bugs of 81e0f60 on real processes. It did not run them.

| Scripts | Verdict |
|---|---|
| Those that waited for an acceptance, an acknowledgement or an election that is now refused (L1, L2, L4, L5, W32) | As strict for safety: they fail if any node accepts the round and it is then unreadable. Those of L4 and L5 would also have passed a permanent hang, and now require an acknowledgement after the fault. |
| Those that now pass `--yes`, name the lost members, confirm a launch or allow reduced durability | They follow the documented procedures. A refusal must sign nothing. |
| Those of L10, L12, W2, W8, W9, S6, S10 and S12 | Stricter: they assert what they used to print. That of S12 passed on any refusal, and now requires the reason. |
| Those of W30, W31 and P10 | As strict. W30 needs more stopped members since H35, and asserts that nothing is sealed. A version of W31 that avoided the publisher's restart was undone. P10 stops the publisher between two releases, with the same limit. |
| That of H21 | **Weaker at 2,048 gaps,** where it no longer waits for an acknowledgement. That pause is the documented cost of W35. The rotation must still succeed, and below that limit an acknowledgement must follow it. |

## Tests that changed after 16a36b0

The same model read these changes, and wrote none of them.

| Change | Verdict |
|---|---|
| `TestConcurrentEqualSubmissionsAreEachPublished` uses the Go client, and its half without keys is expected to fail. | **Weaker, and marked as W16.** Without a key, that request is identical to a retry after a dead connection, which promise 6 covers and a new test requires. |
| `TestOperatorTokenKeepsItsStateAcrossAKeyRotation` has a generated secret. | As strict for that. For a chosen secret the revocation is still required, and the admission while its publisher is down is **marked as W38.** |
| One worker for the auditor's outage, one thread for tests in virtual time, and no vote of the term's publisher in a mock's proof | No assertion changed. |
| Helper functions of the store, volume, dashboard, successor and registrar tests | As strict. |
| The tests of failed file operations count their timeout from the last injected burst. | Longer, and justified: each burst may cost a retry delay, the bursts are finite, and a hang still fails. They now require 200 call stacks instead of 50. |
| `checkLostRise` takes the expected problem, and its snapshot case must pass. | Stricter. The rest of W26 and W27 has tests that are expected to fail. |
| `TestBackfillEndsAtPrunedRoundsAfterAShorterInterval` signs with the real registry key. | The old setup was wrong. The assertions are unchanged. |
| Only an event stream has a TCP user timeout. | It follows that change of the product, and is exact for both kinds of connection. |

## The slow hub, the witnesses, and the reproducers of H21 and P10

Another model, which wrote none of these changes, reviewed them and injected defects at d6ef96c.

| Change | Verdict |
|---|---|
| `TestSlowHubStaysWithoutChildrenAfterOneRetry` (b879484) | **Weaker after round 1,** where the bound is on the sum of three seeds, and five times stricter from round 4 on. Accepted: it fails with a `hubAvoidRatio` of 1 or 2, and if all or a quarter of the members ignore the first late round. Its three seeds also meet the old bound at d6ef96c. That bound is no general property: in one of eight seeds, the hub keeps 788 of 2,304 children after round 1. From round 4 on, it has at most 2 in all eight. |
| `TestFalseSealOfThePublisherDoesNotMakeAMemberAccept` uses a denser network (d6ef96c). | Justified. The old case remains under another name, and is still expected to fail. Both now require that the forged seal was stored. |
| The other tests of d6ef96c | They fail without witnesses, without them in terms that have no seals, with two witnesses, if a repeated reply counts again, if a poll is always or never repeated, and if the server ignores the hash. They missed two defects: a poll that needs only 63 or 16 columns, and a request without the hash. `TestPollNeedsEveryWitnessOfEnoughColumnsToRecoverTheRound` and `TestWitnessRequestsNameTheHeader` now fail with those. |
| H21's script ends its restarts at the spacing limit, and requires the last acknowledgement only below it. | It exits 1 at 81e0f60 and 0 at d6ef96c. **Weaker at that limit,** which the fixed product always reaches: the main case then requires no acknowledgement. Its 2,046 gaps still give an update of about 131,900 bytes, by extrapolation, which exceeds the old limit of 131,072. |
| P10's script checks the logs, and needs over 240 rounds with a row instead of 400. | Stricter than the original, with the same deadline. Two rebuilds a second restore about 230 rounds within its 115 s, so the minimum is sufficient, but has little margin. |

## The order of CI, three expected failures, and the reproducers of W32 and L4

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `.ci/run` runs `cmd/colonnade-lab` first (c09d5b4). | As strict. No test changed, and a failure sets the status even if the package then passes among all others. The tests no longer meet the load of the other packages, which none of them specifies. |
| The expected failure of W74 (1f4e034) | As strict: it only adds an assertion. No auditor can meet that one, because the three voters never answer. A fix would show in the lines before it, which require today's verdict. |
| That of S17 (e8f448e) | As strict. The setup and the genuine committee are asserted outside the expected failure. |
| That of L27 (e8f448e) | As strict: the older test keeps every step. The fetch must succeed before the node returns. Afterwards any failure of it counts as the bug, even a timeout. A fix that stops the rotation from spreading would fail the wait before it. |
| The expected failure in `TestRevocationOfDefaultCoversTheOperatorTokenOfALostRound` became an assertion. | Stricter. |
| W32's script has three cases. | Stricter than the original for replies, the token list and the bytes, and a permanent refusal fails it. The deadline of 400 s remains at a short retention. **At the default retention it is an hour longer,** which is the cost of that fix. |
| L4's script ignores rounds that were accepted before the partition. | As strict: it compares hashes, and the final read is unchanged. It was run, and exits 1 at 81e0f60. |

## Tests that changed after f83c197

Another model, which wrote none of these changes, read them and injected defects.

| Change | Verdict |
|---|---|
| Two tests of S17 record the genuine committees if they have no base. | The weaker setup is justified: without the record, it is S17's attack. They still fail without the ancestry, or if a base proves nothing. **The registrar's tests missed three defects:** an ancestor's committee that counts with any certificate, one whose voters are ignored, and a search of only its last round. `TestUnrecordedAncestorCommitteeCountsOnlyWithTheRegistrysVoters` now fails with each. |
| `TestDataDirectoriesOfEarlierVersions` retries after `ErrNotCertified` (6220613). | **Weaker, and tightened.** It passed with a publisher that refused its first submission. It now retries only after an overload, and fails with that defect. In 3 of 7 runs with pauses, the usage still counted the retry's upload as queued. The test now waits for the sum, and fails at once if too many bytes are published. |
| `TestDamagedCertificateAndSealAreRepairedUnasked` does not count starved time (6220613). | As strict on a node with spare CPU time. It fails without the scrub. |
| `TestLostRoundIsReportedUntilACopyReturns` waits for readiness (6220613). | It now tolerates a brief lack of readiness, but the loss must still be reported afterwards. It fails if a loss makes the node unready. |
| The lab's tests excuse a member that leaves within an interval of a paused round's first acceptance (6220613). | Weaker by that interval, and justified: the report allows the same after an ordinary release. The count must still be exact, and the checker's deadlines are unchanged. It was only read. |
| The checker counts the publisher's own commit (6db5385). | As strict. Its tests fail if the node, the time or the round is ignored, or if a failed commit is recorded. |
| 94 tests moved to the long set. | None has another change but those listed here, and `.ci/run` runs them from 4 cores on. **A plain `go test ./...` is weaker:** it lacks, among others, the rolling upgrade and the tests that show that the checker detects broken nodes. |
| Two tests of L27 start without the HTTP launch, and one uses `sample`. | As strict. The old trigger is now refused, which is asserted. |
| The mock of a launched network delivers a seal in `TestRecordIsConfirmedAlthoughMostMembersNeverStarted`. | Weaker by the documented cost of W79. The assertions are unchanged. |
| The congested lists, the endless directory, the loss check at 4 Mbit/s, transient read errors, the failover after `queue_full`, and the mutex in the publisher's harness | As strict or stricter. |
| The new expected failures of H64, L27 (two), P27, P37, P43, S19, S32, S33, W79 and W98 | Each failed for its bug's reason in all of at least five runs. That of P27 would have taken any failure for the bug, even one of its setup, and now requires a disconnection. That of P37 shows only the cause. W98's silent custodian keeps its connection, so `TestListSkipsTheRoundOfAStoppedCustodian` now covers a dead one. |
| H21's script has a retention of 60 minutes, an interval of 100 ms and a paused voter. | Stricter than its last version: it again reaches 2,080 gaps, and requires both acknowledgements. **Their timeouts are 37 s longer,** and the default retention would need 26 minutes, which is the cost of W35. It was only read. |

## The expected failures that were added after bae243a

A model that wrote none of them read them at 2a4cf5b. Each failed with the same values in all of 20 runs with the race detector, half of them with one thread. Each passes under the changes in its row, so it fails for its bug's reason.

| Bug | Failure | It passes if | Remark |
|---|---|---|---|
| S33, second loss | The revoked token is valid. | `CheckRecord` compares the table's start with the oldest unread round. | The test builds the record itself, so it would not notice a fix in the writer. |
| S34 | Round 5 is the oldest after four windows. | The fix of L31 is removed, or all rounds have the last one's release time. | It requires a bound of four windows, which no document states. |
| L31 | Round 1 is pruned within six intervals. | A release time in the future counts too, or the member's clock is right. | It does not cover the case with fast members. |
| W103 | Two members fail the audit. | The audit ignores the release time, or that time is still in the future. | Only the order of the release times distinguishes it from the test that blames a majority. With a later round that has expired, the audit already blames nobody. |

## Tests that changed after 2a4cf5b

A model that wrote none of these changes read them and injected defects.

| Change | Verdict |
|---|---|
| The expected failures of P43, L31 and W103 became assertions. | Stricter. Their workloads and values are unchanged. |
| `TestLostRoundOfAnUnacknowledgedSubmissionHoldsBackNoOtherData` (H38) | Stricter. It fails without the tentative records, and if their keys are ignored. Its check after the retry window is in `TestRetryOfALostRoundIsPublishedAfterTheRetryWindow`. |
| `TestUpdateWithoutAConflictingNodeKeepsTheRoundsOfALaunch` (L27) asserts `list` and publishing. | Stricter, and it fails if no message is discarded. The check of the headers is in `TestRepairThatKeepsTheStoreKeepsTheRoundsOfALaunch`, where it compares only the terms' configurations, which decide in that case. |
| `TestRevocationOfDefaultCoversALostReplacement` (S32) | Stricter for the leaked token, and it fails without the loss marker. **Weaker by the fix's documented cost:** only the test of a late revocation requires that the standby's next token is accepted if it is new. The two took 25 and 48 s on busy cores, so the review moved them to the long set. |
| `TestRecordFromAfterTwoLossesConfirmsNoReturningToken` (S33) | It fails if `token_count` is ignored, or always distrusted. **It dropped its record without that field, which still shows the bug.** That case is restored as `TestRecordWithoutATokenCountFromAfterTwoLossesConfirmsNoReturningToken`. |
| `TestBlockedConsumersDelayNoOtherFetchAndBufferLittle` uses a helper. | As strict. As at 2a4cf5b, it passes if every part beyond the budgets has four rows instead of one. |
| The seed of P48's new test changed from 35 to 7. | Justified: the test accepts both results, and the seed was chosen to show the bug. It was only read. |
| H64's expected failure uses a helper; `newScriptWithCap`, `storeToken`, `announceToken`, `storageLimit` and the byte order mark's constant | No workload or assertion changed. |
| `TestRepairThatKeepsTheStoreKeepsTheRoundsOfALaunch` (b5db83e) deletes the store. | Stricter: the start with the kept store must be refused first, and its expected failure became an assertion. It was only read. |
| The new test of byte order marks no longer covers token files (b57c29e). | Justified: that decoding was withdrawn, and `TestByteOrderMarkStaysPartOfATokenAndIsNamedInARefusal` asserts the opposite. It was only read. |
| Two new tests of clock errors (8702506) | **Weaker than when they were added,** because part of their fix was withdrawn. The random test now always omits the triggers of L18 and L31, and L31's case without a restart is an expected failure. That case also fails at 2a4cf5b, so it is no regression. |
| The tests of hazards, record sizes, customer tokens and a lost rotation | They only gained assertions. |

The review added these expected failures. Each passes under the change in its row, so it fails for its bug's reason.

| Bug | Failure | It passes if |
|---|---|---|
| P6 | The full-custody node does not store the round. | The buffer for a peer's early messages has 8 MiB. |
| P32 | The first read gets `backfilling`. | `ProofTimeout` is a minute. |
| P46 | The socket holds 3 MB. | The socket's limit stays, and the client is disconnected. |
| P47, backfill | 1.9 Mbit/s arrive with a cap of 1. | All queries are charged to the cap. |
| P47, probes | 8.8 Mbit arrive in one second with a cap of 2 Mbit/s. | A probe has at most 20 kB. |
| P49 | The list fails with `expired`. | A batch has 256 rounds. |

It also added the expected failure of H63, whose setup is shared with `TestReaddedFullCustodyNodeGetsASeat`. They differ in whether the node runs during the command.

## The comparison after a join

`TestMemberBackfillsGeneratedChainOnHardDisk` failed in 3 of 32 runs with "certificate of round N: not stored". I first took that for a new round's certificate that had not yet reached the subject, and made the test wait. A model reviewer rejected that as looser, and noted that the error did not say whose store it meant. It was the publisher's: the network had stopped between that round's seal and its certificate, and the next term gave the round up, in all 8 cases of 64 instrumented runs. The comparison now requires a certificate if the publisher has one or the round is committed. Those 64 runs passed, and a second model reviewer found it as strict.
