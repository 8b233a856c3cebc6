# H710: Under CPU overload the network collapses

Open. A model tester found it on real processes.

With an interval at which the members cannot process even empty rounds, throughput fell from 192 kB/s to 0, and the publishers deposed each other. `network update` could not restore the interval, because too few voters answered in time.

## Cause

Nothing but memory bounds the undecided rounds. The producer in `internal/protocol/publishing` signs a round in every interval, and backpressure reduces only its rows, so the fixed cost of each round remains. Polls for seals, searches for receipts and attestation requests grow with the backlog. In one run, the tester's build with at most two undecided rounds, and then one more every 8 s, kept 65% of the throughput.

## Test

`TestSubmissionIsAcknowledgedWhileMembersLackCPUTime` is expected to fail. It simulates the collapse, but not the operator's update.
