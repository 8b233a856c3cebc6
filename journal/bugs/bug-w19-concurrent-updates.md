# W19: concurrent updates split the configuration

**Found by** a model tester, on real processes. Two `network update` commands from two copies of the operator's directory both exited 0. Nodes then had different updates under one version, nothing reported that, and the next update failed.

**Cause.** Each command sent to random bootstrap nodes, and succeeded if any one accepted. Nodes compared only version numbers.

**Fix.**

- Commands visit the bootstrap nodes in the order of their keys, so concurrent ones meet at the first that is up. That node keeps one update.
- The loser stops there, restores its directory and asks to be repeated. Rotated keys replace their files only after the attempt to send.
- A conflict at any visited node is an error, once that node's whole list of updates has proved it.
- Summaries carry a hash of the configuration. A node that differs from two members reports `configuration_conflict`. It no longer bans a peer whose conflicting update named another registry key; that ban made the loser move on to the next node in the first run of the test.

Letting nodes converge on the higher hash was rejected on paper: a replaced registry key could then undo its own rotation.

**Limit and cost.** Commands that reach different first nodes can still split the network, which is then reported, and the manual has the repair. Since the fix of [L27](bug-l27-launch-without-updates.md), the two sides exchange no rounds, so an even split stops publishing until that repair. Sending waits up to 2 s if the first node is down.

**Review.** A second model agrees with the limit. A command that signs an update asks for confirmation unless an election quorum answers, so two sides of a partition both proceed only after a confirmation, or when one sends an update that an interrupted command has signed. Refusing without a quorum would also refuse the updates that restore one, such as new bootstrap nodes and `--replace-committee`.
A model tester then found that no node reported a conflict if one side had more updates, as after a key rotation. The side that is ahead now compares the hash of the other's version; `TestConflictingUpdateOfAnEarlierVersionIsReported` fails without that.

**Attempt.** Requiring most bootstrap nodes to accept makes the expected failure pass, and blocks `--replace-committee` after a lost majority. [L19](bug-l19-registry-version-signed-twice.md) has the patch and the argument.

A further model checked the attempt and its argument, and found that they hold.

**Tests.** `TestConcurrentUpdatesNeverShareAVersion` and `TestNodeWithAConflictingUpdateReportsItAndIsNotBanned` fail without the fix. `TestOnlyOneSideOfAPartitionAcceptsAnUpdate` is expected to fail.

**Closed** by [reserved versions](../decisions/reserved-versions.md).
