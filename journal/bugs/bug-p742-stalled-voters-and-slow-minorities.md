# P742: Stalled voters cause a failover, and a slow minority falls behind

Open. A model noted both while it fixed [H710](bug-h710-collapse-under-cpu-overload.md). They need a short interval.

**All voters pause for over 3 s.** The publisher hears no voter, as if it were cut off, so its standby starts an election. That succeeds if the voters then read the poll before the heartbeats. In the simulator, pauses of 3.5 to 12 s ended no term. A longer timeout would delay the takeover from a publisher that is really cut off.

**A minority has much slower CPUs.** The [bound on open rounds](../decisions/open-rounds.md) follows the majority that seals. A simulated member that needs 50 ms for each event had 12 s of queued work after 10 s at an interval of 0.1 s. Waiting for every member would let one of them slow down the network.

No fix was tried. `TestLongerStallOfAllVotersStartsNoElection` and `TestMemberWithAMuchSlowerCPUKeepsUp` expect the failures.
