# P200: after a restore of all nodes, the record check dialed too late

**Trigger.** Seed 971602. Its preloaded rounds lie on new disks, which is the input of a restore of all nodes. The failover plays no part: with only the standby's late start, the first round's median is 15.9 s.

**Cause.** Without intact members, the check needs a reply from every member of the largest sample. It dialed only those of the current size, which doubles every 8 s, and the standby's new record restarted that timer. A traced member had 92 of 98 replies after 8 s, and still awaited three after 35 s.

**Fix.** Once such a check is overdue, it dials all that it awaits, within the same dial budget. The rule for ending it is unchanged.

| Simulated, 96 members, one run each | 0.5.0 | Before | After |
|---|---|---|---|
| Median of the first round, seed 971602 | 2.3 s (recorded earlier) | 16.5 s | 2.0 s |
| The same with only the standby's late start | 2.0 s | 15.9 s | 2.7 s |
| Without any event | 3.3 s | 6.2 s | 1.0 s |

The slowest member of that round still waits 14 to 17 s, against 19 to 21 s in 0.5.0. That was not traced.

**Test.** `TestRestoredNodesDialAllMembersOnceTheCheckIsOverdue` failed before the fix.
