# T7: intermittent failures, and the suite on 2 cores

**Found by** models that ran the suite on 2 cores of a busy machine. One more such failure was the product bug [W84](bug-w84-first-proof-ends-search.md).

| Test | Cause | Change |
|---|---|---|
| `TestFloodsFromNonMembersLeaveConfirmationAndMemoryIntact` reached 123 of 128 connections. | The first clients' requests lower the node's client limit to 48, as `docs/transport.md` says. A logging build showed that limit in one of four runs under load. The failure itself did not recur. | The clients send requests only once 128 have connected and one was refused. |
| `TestKeyRotationRevokesNoAcknowledgedRound` had a rotation refused. | The command refuses if certificates lag by 32 rounds, which is 640 ms at the test's interval. | After that refusal alone, the test resumes publishing and repeats the command. It still needs three rotations and every acknowledged reference. |
| `TestEmptyBaseResumesPublishingAfterAllStoresAreWiped` waited for a launch confirmation, once in about 30 runs. | Not proven. A member without a seat gives the same wait, by design, and a member gets no seat if its record has not spread before the replacement. 28 runs that varied the publishers' start did not fail. | It waits for all records, and requires seven seats. |
| `TestRoundsOfAnUnreadableLogCountAsMissingAndResumeAfterwards` counted 1 missing column instead of 88, once. | By its duration it failed at its first check. The count is 1 until backfill has scanned the segment, which can end after `store_failure` appears. | It waits for the full count, and then requires it for as long as before. |
| `TestNetworkResumesOnceTheLogsThatAllNodesQuarantinedAtTheirStartAreReadable` saw round 1 as the latest, once. | Not proven, and 496 further runs passed. After a change of the term, the store can have the newest header outside its log, so a latest round shows no reuse. | It requires that the newest header was released before the restart. |
| Two tests of `colonnade-lab host` missed their start, in the same run. | Their preparation took 53 s while other programs used the disk, and a resumed host took 24 s in a later run. It ended with `sync(2)`, which waits for every program's writes. That call was not timed. | The host syncs only its own directory, which `TestSyncedTreeSurvivesAPowerLoss` checks. The two tests are unchanged. |
| `TestCustomerAcrossAPausedLeader` had one member that never accepted a round, on a saturated machine. | The history shows that the leader was paused with about ten columns of that round sent, so nobody could accept it before the leader resumed. The member left the network 1.3 s before the first acceptance. The checker found no violation. | For a round that the pause interrupted, the test expects exactly the members that left without accepting, before it had been available for an interval. The report allows every other round the same time. Three runs on one core beside four busy loops passed; the failure itself did not recur. |
| `TestStandbyOnAnotherHostTakesOverAtAnAcknowledgement` killed the publisher at the trigger's timeout, before any acknowledgement. | The standby took 4 s to start on a saturated machine, and the first term began 5.7 s after its scheduled round. The package runs while all others are compiled and started. The checker found no violation. | `.ci/run` runs this package first, by itself. The test is unchanged. |
| The tests of `internal/lab/simulator` exceeded Go's timeout for a package, at a load average of 170. | The long tests of the package add up. Those still running had just started. | `.ci/run` allows a package 20 minutes when it runs the long tests. |

**The race step** failed in 11 tests at a load average of about 170. The race detector reported nothing. The reproductions used `GOMAXPROCS=32` on 5 cores.

| Test | Cause | Change |
|---|---|---|
| `TestHeadersWithoutColumnsAreReported` never saw `rounds_not_accepted`. | It assumed that six submitters leave no round empty. A submission does not start while its predecessor awaits a checkpoint, so slow commits put empty rounds between them. A reproduction showed the member accepting those. | One submission fills every round until the timeout, at one row per round. |
| `TestRoundsOfAnUnreadableLogCountAsMissingAndResumeAfterwards` got no error from `GetRound` after `store_failure`. | Not proven: 35 runs with delayed syncs passed. Slow writes also cause `store_failure`, and until a read fails, the store correctly answers from its catalog. A failed segment stays failed for 30 checks, and the test ended after 27 s. | It waits until `store_failure` names the read error. |
| Five tests of `internal/node` got `not_certified` or `not_acknowledging` at about the same time. | Their networks had stalled. Both a delay of all syncs by 20 s and 32 networks on 5 cores reproduce these errors. The log does not tell which it was. | The race step runs at most 4 packages and 8 tests of each at once. `TestPublisherStaysReadyDuringALongSubmission`, which failed even then, is not parallel. |
| Four tests of `internal/reader` got `unavailable`. | Their own process starved them, and each passes alone on busy cores. All parallel tests missed the key cache of `provision.Generate` at once, and generated 8,192 keys each. The simulations then used every core. | `readertest` provisions one network at a time. The three tests of concurrent fetches are not parallel, nor are the two that bound the bytes of a small fetch, which a stall raises. |

With 8 tests at once, `TestDataDirectoriesOfEarlierVersions` got `not_certified` in one run, while two lab networks shared its 5 cores. That call takes 0.8 s with spare CPU time, and 2.4 s on a third of a core.

Five tests failed in a later run without the race detector, with 48 tests, a race run and the linter on 5 cores.
`TestMissingRoundThatTheMembersHavePrunedIsExpired` sets a floor above the chain, which the next header lowers. It now judges only reads during which the floor stayed raised.

**The other four, and `TestDataDirectoriesOfEarlierVersions`.** Forty busy loops on one core reproduced none of the three in `internal/node`. Stopping and continuing the test process did, for about three minutes, with the old and the new version side by side, once each.

| Test | Stopped; running | Cause | Change |
|---|---|---|---|
| `TestFetchRangeAtEveryBoundary`, `TestFetchSpansMoreRoundsThanOneHeadersRequest` | 1 s; 20 ms | The product bug [P42](bug-p42-short-outages-fail-fetch.md). | Both pass with its fix. |
| `TestDamagedCertificateAndSealAreRepairedUnasked` | 300 ms; 50 ms | A starved node scrubs at most one round in 8 s, by design. With a round every second, the scrub never returns to the damaged one. | Its timeout counts only the time in which the node is not starved. It passes. |
| `TestDataDirectoriesOfEarlierVersions` | 2 s; 20 ms | A stall of 15 s gives the retryable `not_certified`. | It repeats a submission after that error alone, and requires the same reference. It passes. |
| `TestLostRoundIsReportedUntilACopyReturns` | 2 s; 20 ms | By the log of its failure, the publisher was unready for `not_acknowledging`, and not for the loss. That did not recur. | It waits for readiness, and then requires that the loss is still reported. |

With 1% of a core, both versions of the last test fail earlier, because `devnettest.Publish` does not retry. It stays so, since a retry would hide stalls of 15 s in every test that uses it.

**On 2 cores**, `e2e` exceeded Go's timeout of 10 minutes, and later `go test ./...` took 25 minutes. More slow tests now need `COLONNADE_LONG_TESTS`, and so does the race step of `.ci/run`.
That script sets the variable from 4 cores on, where it runs everything as before. A plain `go test ./...` covers less.
With these changes, `.ci/run` passed in 1,344 s on 2 cores of a machine with a load average of about 200.
Later it took 1,294 s and 2,520 core-seconds there. With 94 further tests behind the variable, it took 985 s and 1,820 core-seconds, at a load average of up to 650. Both runs had no cached test results, and a partly filled build cache.

**What remains.** With two copies of the flood test and four busy loops on 2 cores, the flooded member accepted rounds up to 85 s late before the change. After it, one of four runs exceeded the timeout of 2 minutes.
The member is presumably short of CPU time, as in [P4](bug-p4-cpu-starvation.md); this was not profiled.
