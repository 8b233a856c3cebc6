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
| Restarts, faults at short intervals, and datagrams | P748, a regression | Most of that change is undone |

Two of these regressions, H704 and P748, came from changes that had been tuned in the simulator, which showed neither.

## Reproducers

At c9f7069b, 82 of the 83 cases of the worst bugs passed. One of W701 ended with a harness error on saturated cores, because its batch was not packed as it assumes.

`backlog_stays_pending.py` (P704) needs 600 rounds during an outage, which the bound on open rounds no longer releases. [The adapted script](../reproducers.patch) lets 754bae65 produce them, and upgrades the nodes before the members return.
With 600 rounds, a reviewer showed that cf7e2472 passes it too, also with a timeout of 40 s, so it now has 1,800 rounds and the original timeout. The evidence for that fix is the unchanged script on a build without the bound, and [its tests](../bugs/bug-p704-backlog-is-sealed-slowly.md).

A mock of the regressions and `TestRecoveryFromAMisusedPublisherKey` forge terms, which now need the launch's tag to be verified at all.

## Changed tests

A reviewer read every change of an existing test up to 849dfac5, and found one weaker: the simulator's ending tolerated a stall of 30 s instead of 15 intervals, at intervals below 2 s. The wait for the stores is as strict as before again. The wait for the last round keeps the 30 s, because a publisher may now pause for 20 s.
