# P35: a new or restored member stayed pending for minutes (partly fixed)

**Found by** a model's sweep, in 8 of 1,000 slow-link seeds at d6ef96c.

**How it showed.** A wiped, restored or new member had its samples and the seal, but accepted up to 200 s later.

**Cause.** Since [W26](bug-w26-wiped-member-accepts.md), verdicts wait for the record check, which still ran as background work:

- It dialed only with spare handshake capacity. On an uplink of 0.2 Mbit/s, the other dials left none (seeds 1910035, 1910052 and 1910092).
- Each new registry restarted the 8 s after which its sample grows and relays are used. Frequent stake changes thus stopped it on any link (seed 1910421).

**Fix.** While verdicts wait, an overdue check makes one dial every 2 s beyond the budget. Only the first registry restarts its timer.

**Cost.** Such a node makes up to one further handshake every 2 s.

**Tests.** `TestRecordIsConfirmedWithoutSpareDialCapacity` and `TestRecordIsConfirmedWhileTheRegistryKeepsChanging` failed before the fix.

**Open.** Without a full-custody node, a restarted member also needs about 26 connections for its [witnesses](bug-w44-forged-seal.md). On 0.3 Mbit/s beside an upload it gains one every 4 s, and accepted after a minute (seed 1910052).
Letting those dials exceed the budget made that seed pass, but not 1910211, whose remaining delay is not explained. It was dropped, because nothing would bound the dials on a faster congested uplink. `TestRestartsOnSlowUplinksWithoutHubsMissNoDeadline` runs both seeds as a known bug.
