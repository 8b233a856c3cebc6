# P4: deadlines without enough CPU time (open)

A model listed it from this journal. [cpu-overload.md](../decisions/cpu-overload.md) measured a fixed cost of about 0.04 core-seconds for each member and interval, which smaller rounds do not lower. A round that is already released must be verified in full. A member with less CPU time could meet its deadlines only by skipping verification, so I changed nothing.

In the simulator, 24 members shared one core with full rounds. They kept the promises at a third and a fifth of the modeled speed, and had 54 violations at a seventh. At a tenth, with smaller rounds, no round was released and accepted.

`TestMembersWithoutEnoughCPUTimeMissNoDeadline` runs the seventh as a known bug, and requires that delays are the only violations. The simulator has no HTTP API, so that test does not cover its timeouts.
