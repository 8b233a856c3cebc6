# The checks of the fixes after af22cc40

## The question for a larger machine

The voters' custody sketch (L726), the timeout of store reads (H721) and the new checkpoint sections are on the path of every round. Do seals continue while a real network grows from 10 to 300 members under load, does the record check under load still pass with its deadlines, and does the reference with 6,000 members stay within 0.71 s? Eight cores are too few for each of these, so they run on one machine with 32.

Each row is one run. The real networks used loopback, the runs shared that machine, and the first three saturated their cores at times.

| Check | Commit | Result |
|---|---|---|
| `reference`, 6,000 simulated members, scale 1, seed 701 | e6f96c59 | The worst round's p99 is 0.689 s, as before, with no violation. |
| `scripts/grow-network.py` | e6f96c59 | 300 members, but 4 of 72 submissions were refused ([L721](../bugs/bug-l721-timeout-reduces-durability.md)). |
| `scripts/promise-check`, seed 303 | e6f96c59 | `expiry` passes. In `short-rounds` the survivors ended no list ([W742](../bugs/bug-w742-too-few-witnesses-end-a-list.md)), and in `operations` one list failed ([P754](../bugs/bug-p754-list-fails-during-a-handover.md)). |
| `scripts/grow-network.py` | 895e184b | It passes, with 44 submissions. |
| `scripts/promise-check`, seed 303 | c7144345 | `expiry` and `short-rounds` pass. `operations` fails for one list, which is the remainder of P754. None of 51,265 acknowledged entries was lost or read wrongly. |
| `record_history.py`, eight faults with power losses and full disks | c7144345 | No loss or wrong answer. The failover from a frozen volume took 12.9 s instead of 6 ([P51](../bugs/bug-p51-frozen-volume-failover.md)), and 13.9 s at af22cc40. |

The reproducers were run for each fixed bug, and not as whole sets. No sweep was run.

## CI on eight cores

The tests take over 10,000 core-seconds, most of them in virtual time. With the earlier script on a loaded machine, four packages reached the timeout of 20 minutes and one real-time test failed. `.ci/run` now gives the tests that follow the wall clock a higher priority than the others, and skips none.
Its first run found a data race, a wait that stopped virtual time, two tests that depended on their seed, a mock without an intact vote, and the first cost of W742. `TestHostsRunResumeAndMerge` also missed a deadline beside other load, so the lab's tests again run before the other real-time ones.

## What the testers found

All testers were models that had not written the code. The machine's load was mostly 130 to 390, so they judged no deadline.

| Attacked | Finds |
|---|---|
| af22cc40 | L730 to L734, W742 to W747, H735, P752 and P753 |
| The store's fixes | Three regressions of H721, one of which truncated a log, and a gap in L727's fix |
| The readers' fixes | One regression each of L731 and S13 |
| The elections and launches | A gap each in the fixes of L706 and W707, and two regressions of L706's fix. The second lost an entry and is undone, so the first, a stall, is open. |
| The operator's commands | A gap in the fix of L732 |
| The last fixes | W7 in batches, and a further fix to try for W4 |

## Changed tests

The testers read the changes of existing tests. They rated these as weaker or narrower, and the others that they read as equally strict.

| Test | What it no longer checks |
|---|---|
| Three tests of `history_check_test.go`, and `succession_test.go` | A voter now needs a proof instead of a quorum of reports, and a term may start during a lease. |
| The faults at each call stack of a store | They run without the timeout for reads. |
| `TestHubThatClaimsAFastLinkLosesItsChildren` | A node that did not try the hub has one more round. |
| `TestReturnedRoundAmongManyLostOnesIsNotCalledLost` | It runs 3 audits instead of 24, and would miss its bug once in 27 runs. |
| The former expected failures of P49, L717, S13 and P718 | Each now sets up what its fix needs. |
| `TestBackfillOnBusyCoresMissesNoDeadline` | Its control has idle cores, so it does not separate P707 from P4. |
| `backlog_delays_give_up.py` | A publisher that delays its rounds builds no backlog of 3,000. |
