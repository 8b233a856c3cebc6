# W115: `audit` passed although conflicting updates had separated voters

**Found by** a model tester, on real processes. Three of eight voters had a conflicting update. `audit` said that three voters could still fail, and still exited 0 after one failure had stopped all acknowledgements.

**Cause.** Since the fix of [L27](bug-l27-launch-without-updates.md), nodes with conflicting updates exchange no rounds or votes. They still answer a client's requests for columns, so `audit` counts them as live.

**Fix.** Once the network has an update, `audit` ends by asking each live member for its updates. It exits 1 if a member proves a conflict, names those members, and says that the margins are too high. It does not subtract them, because the auditor may have the updates of either side. The tester's script and its control now pass.

**Cost.** In a network with an update, each live member gets one more request. In a large network, most of those need another dial.

**What remains.** The printed margins, and those of `/v1/coverage`, still count such members. A member that does not answer the last request is not named. A separated node's `missing_column_count` omits the rounds that it has not heard of.

**Tests.** `TestAuditNamesExactlyTheMembersWithConflictingUpdates` and `TestAuditFailsOnConflictingMembers` fail without the fix.

A model tester saw no false conflict in 137 audits, also with members of 81e0f60. Once, an audit without `updates.bin` adopted the minority's updates, and named the healthy majority.

**Closed** by [reserved versions](../decisions/reserved-versions.md). Members with a proven conflict count as down in both reports, and all other forks heal.
