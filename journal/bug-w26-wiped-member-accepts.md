# W26: a wiped member accepted with too few columns

**Found by** a model that read the journal; a model tester showed it on real processes (`history/known13_wiped_member_accepts.py`).

**How it showed.** A member that advertised 24 columns was wiped, and reached only a node that had missed the rise. It accepted a round with 8.

**Cause.** A verdict did not wait for the record check. The new test found a second cause: a stored sampling pinned the low count, so the round was accepted with 8 columns even after the recovery.

**Fix.** A node that starts with an empty or copied store accepts nothing until its record check succeeds. It recognizes a copy as [a voter does](bug-w4-restored-voters.md), and remembers the state across restarts. The recovered count is then the least that any pending round may use.

**Cost.** A new or restored node's first verdict waits for most of its sample, normally 8 members. Full-custody nodes do not wait. Making every start wait would also cover snapshots of a volume. It was not done, because an intact member could then accept no sealed round while most members are out of reach.
In one simulated run of `restart-churn` with 256 members, the commit with this fix and those of W25, W27 and H25 raised the p99 of acceptance from 0.82 to 0.85 s.
After it, 188 ordinary seeds had no violation. One of 32 slow-link seeds (1640023) stored a round late, as it did before these changes.

**Test.** `TestWipedMemberAcceptsOnlyWithItsAdvertisedColumns`.

**Check by another model.** The argument against waiting at every start holds only for a wait without an alternative: a network can go on while most of one member's sample is gone for good. Every start of an ordinary member now waits until the record check succeeds or two consecutive rounds arrive live. That covers a snapshot that starts among stale nodes, and `TestMemberFromASnapshotAcceptsOnlyWithItsAdvertisedColumns` now passes.
It costs a restarted member's first verdicts the time of the check. While no rounds are released and most members are down, its sampled rounds stay `pending`, and `members_down` says why. `TestRestartedMemberAcceptsLiveRoundsWhileMostMembersAreDown` shows that it accepts again with the next rounds.

**What remains.** A node from a snapshot older than its last rise still accepts with the old count if live rounds reach it while no node that has the newer record does. It then sees what an intact node sees after those nodes have died, and that one must accept. `TestMemberFromASnapshotAcceptsLiveRoundsOnlyWithItsAdvertisedColumns` is expected to fail.
