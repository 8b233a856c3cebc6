# H710: Under CPU overload the network collapses

Fixed, apart from [P742](bug-p742-stalled-voters-and-slow-minorities.md). A model tester found it on real processes, and a run with 2,100 members showed it too.

With an interval at which the members cannot process even empty rounds, throughput fell from 192 kB/s to 0, and the publishers deposed each other. `network update` could not restore the interval, because too few voters answered in time, and it advised `--replace-committee`.

## Cause

Nothing but memory bounded the undecided rounds. The producer signed a round in every interval, and backpressure reduced only its rows, so the fixed cost of each round remained. Several timers scaled with the interval too. The lease and the commands took slow voters for missing ones.

## Fix

The publisher [bounds the open rounds](../decisions/open-rounds.md) by what the network completes, backs off beyond that, and reports `rounds_delayed`. A lack of CPU time no longer shrinks rounds at short intervals, or causes a failover. Commands wait longer for voters that are up but slow.
A poll asks whether the directory is behind once per tick instead of three times per reply, and skips a reply that repeats the last.

## Cost

- `SamplingReport` has a further field.
- After an outage, the next new round can be up to four intervals away, and at least 20 s, unless an old one completes first.
- A publisher that reaches its standby but hears no voter gives way up to 1.7 s later at short intervals. After slow rounds, that and the handover for a stall take longer, in proportion to their latency.
- A member that awaits a seal reports a dead publisher after five intervals, and at least 25 s, instead of three.
- Spot checks and the scrub run no faster than at an interval of 1 s.
- Idle nodes get fewer rounds after a rise in latency, which is [P741](bug-p741-timeouts-count-as-load.md).

## Tests

`TestSubmissionIsAcknowledgedWhileMembersLackCPUTime`, `TestOverloadKeepsFullRoundsAndThePublisher`, `TestReleasesBackOffWithoutLosingTheLease`, `TestHealthyNetworkKeepsAnIntervalFarBelowItsLatency`, `TestShortStallOfAllVotersStartsNoElection`, `TestDelayIsReportedWithoutAPauseAtTheDefaultInterval`, `TestHoldAdvancesWhileThePublisherDelaysRounds` and `TestCommandWaitsForVotersThatAreSlow`.
`scenarios/throughput/cpu-overload.toml` shows the overload in the simulator.
