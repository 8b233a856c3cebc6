# The checks of the work on overload and speed

This covers the changes after cf7e2472. All testers and reviewers were models that had not written the code, and the machine was often saturated by other work.

## Old and new in turn

cf7e2472 and 849dfac5 ran the testers' unchanged scripts alternately on an otherwise idle machine, three times each, with `sha256` on loopback. The virtual CPUs waited at most 0.2 s per run.

| Script | cf7e2472 | 849dfac5 |
|---|---|---|
| `overload_collapse.py`, 48 members on one core: kB/s at 4 s | 192, 192, 192 | 191, 192, 192 |
| The same under overload | 0, 0, and one run without a figure in 112 s | 412, 421, 509 |
| Its longest pause | 48 s | 2.4 to 3.0 s |
| `member_reloads_index.py`: MB for 100,000 entries; seconds | 373 to 385; 10.0 to 11.8 | 4.4 to 4.5; 2.5 to 2.8 |
| `certificates_reload_index.py`: MB for 64 requests; seconds | 121.5; 8.2 to 9.5 | Under 0.1; 0.1 |

The rounds' size limits the throughput at 4 s, so that is not the core's peak. [The overload runs](cpu-overload.md) estimate the peak, and [the field run](field-run-under-overload.md) has 2,100 members.

## Simulations of the last build

f050fc8c has all changes of the protocol's timing. Each row is one run at scale 1 with `kzg` costs, and none had a violation.

| Scenario | Members; seed | The worst round's p99, s | Mean rows | Limit or target |
|---|---|---|---|---|
| `reference`, three rounds | 6,000; 701 | 0.688, against 0.689 at cf7e2472 | 48 | 0.71 |
| `throughput/2mb` | 1,000; 821 | 0.515 | 32 | 0.57 |
| `throughput/8mb` | 1,000; 821 | 0.876 | 64 | 0.95 |
| `throughput/8mb-failover` | 1,000; 821 | **3.34** | 63.2 | 2.0; 60 |
| `throughput/8mb-restarts` | 1,000; 821 | **1.32** | 58.0 | 1.3; 58 |

At cf64a0bd, `reference` had 0.701 with seed 811. The 100 seeds of `sweep` from 8300 on had no violation at f050fc8c.

## The record check

A model ran `scripts/promise-check` twice and `record_history.py` three times, with 38 faults and intervals of 0.25 to 1 s. None lost data, gave a wrong answer or crashed, and the two runs of the former acknowledged 55,392 entries.
The three runs at 203f1e00 passed. The two at 66682fbe shared saturated cores, and each missed a deadline: four wiped stores were incomplete after 120 s (limit 90), and a pass of the recorder took 39.9 s (limit 36). Those seeds were not repeated, and `operations` was not run.

## What the testers found

| Attacked | Finds | State |
|---|---|---|
| Earlier fixes that no tester had seen | Two more losses of [L706](../bugs/bug-l706-lost-update-undoes-a-launch.md), and gaps in the fixes of W738 and H705 | Fixed |
| | P740 | Open |
| The bound on open rounds, and the backoffs | Two wrong diagnoses in `status`, and W741, all regressions | Fixed |
| | P741, a regression | Open |
| Partial index reads, and the hot column | H704 again, and P749, both regressions | Fixed; H733 remains |
| The vote reports and the term tags | A retraction despite the reports (W702), H732, and H734, a regression | Fixed; W702 keeps a remainder |
| | P747 | Only the message is better |
| The fixes of those finds | Two more stalls of H734, with no cause in `status` | Open, but reported |
| `CloseRequest`, W741 and busy hubs | A skip of intact rounds just after an outage | Fixed; the racy script passed once |
| Restarts, faults at short intervals, and datagrams | P748, a regression | Most of that change is undone |

Two of these regressions, H704 and P748, came from changes that had been tuned in the simulator, which showed neither.

## Reproducers

At c9f7069b, 82 of the 83 cases of the worst bugs passed. One of W701 ended with a harness error on saturated cores, because its batch was not packed as it assumes.

Of the 134 cases of earlier releases, 131 passed there. L11's showed the regression [P751](../bugs/bug-p751-scrub-never-returns-to-old-rounds.md). W23's exited with 1 on saturated cores: no event was missing, but a member reported a write that had waited for 13 s, beside errors of `strace`.
`backlog_delays_give_up.py` waits for 3,000 rounds during an outage, which are no longer released. Its outage now also ends after 6,000 intervals.

`backlog_stays_pending.py` (P704) needs 600 rounds during an outage, which the bound on open rounds no longer releases. [The adapted script](../reproducers.patch) lets 754bae65 produce them, and upgrades the nodes before the members return.
With 600 rounds, a reviewer showed that cf7e2472 passes it too, also with a timeout of 40 s, so it now has 1,800 rounds and the original timeout. The fixed build passed that. cf7e2472 once ended with a harness error on saturated cores, and failed a later run, as it should. The further evidence for that fix is the unchanged script on a build without the bound, and [its tests](../bugs/bug-p704-backlog-is-sealed-slowly.md).

A mock of the regressions and `TestRecoveryFromAMisusedPublisherKey` forge terms, which now need the launch's tag to be verified at all.

## Changed tests

A reviewer read every change of an existing test up to 849dfac5, and found one weaker: the simulator's ending tolerated a stall of 30 s instead of 15 intervals, at intervals below 2 s. The wait for the stores is as strict as before again. The wait for the last round keeps the 30 s, because a publisher may now pause for 20 s.

A second reviewer read the later changes. The tests of the undone rules went with them, and the simulator's clients now honor `CloseRequest`, so no scenario has clients that ignore it. The others were as strict. `TestWaitingClientsKeepTheirConnectionsOnASlowerUplink` fails with 8 of 48 other seeds (P27).
