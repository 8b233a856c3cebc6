# P741: The bound on open rounds takes timeouts for load

Open, and a cost of [the fix of H710](bug-h710-collapse-under-cpu-overload.md). A model tester found it on real processes.

With 5 of 16 members dead, a round needs about 6 s, although all nodes are idle. At an interval of 0.5 s the publisher then released 10 to 13 rounds in 25 s, against 52 without the bound. At 1 s it released 100 in 150 s against 139, and at 2 s there was no difference. It reports `rounds_delayed`.

## Cause

The [pacer](../decisions/open-rounds.md) sees only a round's latency. It falls back to two open rounds, and accepts a higher latency as unloaded only from a round that had at most one other beside it. The bound then at most doubles per latency.

## Attempts

One simulated run each: 3 of 8 members die at an interval of 0.5 s, and a submission arrives at that time. It was acknowledged after 6.5 s in all five.

| Change | Rounds in 20 s | H710's two tests of an overload |
|---|---|---|
| None | 16 | Pass |
| No bound | 40 | Both fail |
| Six rounds may always be open, instead of two | 28 | One fails: a burst of five full rounds |
| A target latency of 8 s instead of 2 s | 24 | Pass |
| A first backoff of 1 s instead of 5 s | 20 | Pass |

None was kept. The last two regain a third of the loss at most. The higher target would also allow four times the latency in every overload, and neither was run on real processes.
A fix needs a signal that tells waiting from working. Members report a lack of CPU time only for rounds with rows, and empty rounds alone cause the collapse.

Test: `TestIdleNetworkKeepsItsIntervalWithAThirdOfTheMembersDead` expects the failure.
