Superseded by [retention-floor](retention-floor.md) for the pruning rules.

# Definitive answers need proof

## `unknown_round`

The horizon estimated from the clock and from header delays which rounds could exist. It had grown three rules, each for one failed scenario, and
a clock 2 s behind still gave `unknown_round` for a released round. A partition and a stopped publisher look alike, so no fourth rule could be right.
The horizon is deleted. An unseen header hash is `backfilling` too; any reader can invent one, so the search costs at most 24 requests an interval and ends after 8 attempts.

## `not_custodied`

Two wiped nodes confirmed each other's empty records after a timeout of 1 s.

| Option | Verdict |
|---|---|
| Count only peers that are themselves confirmed | A network that starts from cold never begins. |
| A majority of the directory | Two wiped nodes have a directory of two. |
| A majority of 15 registry members, drawn again on failure | An isolated minority succeeds eventually. |
| A majority of a fixed sample that grows from 15 to 127 | Chosen. With 55 of 100 members up, all 55 were confirmed in the test. |

A node must sign records before it is confirmed, and link rates change often. From an old disk it could so overtake the sequence number of a record with a later
rise. Records now have a second number, which only a confirmed change of custody raises and which is compared first.

## Pruning

One backdated header and one with a high number deleted every node's history, because pruning took the newest expired round. It now takes
a contiguous run, and counts age from local storage. A storage time in each stored header would have changed the segment format. Because the run is contiguous, a staircase of
at most about 256 times a window is enough, at the price of keeping a round up to 0.4% longer.

A release time in the future would stop pruning, so it is ignored. The first version did that for any round that pruning found in the future, and a node whose clock had been set back
then pruned by its own elapsed time. That now needs the round to be later than the newest header too.

## A rise of custody

The mean of the last 256 rounds was 0 after 250 empty ones. The check now sums the rows of all retained rounds, and counts missing headers and 300 future rounds as full.
Demanding a whole window of full rounds was rejected: 24 groups would need 313 GB on a test network that holds megabytes.

## The sampling bound

The documented "0.3% of the members" assumed that sampled columns count toward the 64. They are not stored, so they do not. Simulated annealing over
the 63 columns finds 75 of 6,000 members in 100,000 steps (1.6 s), and the union bound for 105 is 1.6e-11.
