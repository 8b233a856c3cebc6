# Sweep findings: missed acceptance deadlines

Both seeds violated promise 1 in `colonnade-lab sweep --seed N --count 1` at 79cf630. Each cause was found in a state trace of one affected member.
All times are simulated. No checker rule changed.

## Seed 40875: fixed, 5 violations before and 0 after

The publisher withheld 64 columns of round 4. A member's backfill task failed, and the round entered `stateWaiting`.
A higher stake then raised the custody count, and the scan returned the round to `stateQueued` and so to `stateStarted`.
Only a task's first failure made a round wait. While that task lived, the member sent no `ColumnsQuery`, ignored announcements and did not retry its sample.
Stripe requests kept the task alive for 30 s more.

A failing task now returns a started round to `stateWaiting`. `TestFailedTaskQueriesMembersAgainAfterACustodyIncrease` fails without that.
The last of the five members accepts 35 s after the release instead of 53 s.
One stripe request in the trace took 20 s. The schedule has stalling members, but that delay was not investigated.

## Seed 40106: not fixed, 2 violations

The history is wrong about when a member ran. Its disk was filled and wiped at 20 s, and a node cannot start on a disk that is both empty and full.
The history records a `start` at 20.7 s, but the machine took no step until `retryFailedStarts` started it at 60 s, after the disk was freed.
It then joined at round 7 and backfilled its custody. It did not sample rounds 5 and 6, which precede its join and whose verdicts nobody requested.
Promise 1 allows that, but the checker counts the join from the recorded `start`.

The fix is to record a `start` when it succeeds. That changes what the checker requires of such a node, so it needs an independent review.
