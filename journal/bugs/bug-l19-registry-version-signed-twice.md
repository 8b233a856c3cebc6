# L19: two copies signed the same registry version

**Found by** a model that listed the documented limits. If two offline copies of the operator's directory changed the registry, nodes kept the higher version or digest. The other change vanished without a message, and the next command overwrote its file.

**Cause.** A registry does not name its predecessor, so the commands took "higher" for "derived from".

**Fix.** Until it is sent, `registry.bin` carries its lineage: its ancestors, and the members that it changes. `registry` commands and `network update` refuse, and name the members that differ, unless one of these holds:

- The network's registry is an ancestor, or is older than all of them.
- It is newer, and has every unsent change.

Sending repeats the check at each node, in the order that concurrent updates use. Nodes keep their tie-break, so they still converge.

A separate history file was rejected on paper, because an operator with an offline key carries only `registry.bin` to the machine that sends. The lineage is encoded as removals after the last member. A whole registry has no base to remove them from, so readers ignore them. The program of 81e0f60 read such a file.

**Limits.** Copies that send to two sides of a partition both succeed. The loser is told at its next command only if both have the same version. An unsent file of an earlier release has no lineage, and gets only that check too.

**Review.** A second model agrees with the limit. Only a quorum of nodes could refuse one side of a partition, and removing dead members must work exactly when no quorum is left. Naming the predecessor in the signed head would expose the fork later but not prevent it, and nodes of 81e0f60 could not read such a registry. One operator's directory never has the problem.

**Attempt.** A third model built the quorum, with the patch below. The expected failures of L19 and [W19](bug-w19-concurrent-updates.md) then pass, and `TestReplacementOfALostCommittee` fails with "4 of 9 bootstrap nodes accepted". It was discarded.
No threshold does better. A command cannot tell whether the nodes that it does not reach are dead or with the other copy. A threshold of over half blocks the repair of a lost majority for good, and a lower one lets two disjoint sides succeed. An override would only make the operator answer that question, as in [L16](bug-l16-replacement-in-partition.md).

```diff
--- a/internal/membership/remote/bootstrap.go
+++ b/internal/membership/remote/bootstrap.go
@@ -21,7 +21,7 @@ const (
 	initialDialLimit = 8
 	dialBatchDelay   = 400 * time.Millisecond
 	// maxVisitCount bounds the successful visits of VisitBootstrapNodes.
-	maxVisitCount = 3
+	maxVisitCount = 1000
 	visitTimeout  = 30 * time.Second
 	// extraDialTimeout is the wait for each further node after a successful visit.
 	extraDialTimeout = 500 * time.Millisecond
@@ -58,7 +58,18 @@ func VisitBootstrapNodesInOrder(ctx context.Context, file *network.File, visit f
 	for _, node := range file.Bootstrap {
 		c.preferred = append(c.preferred, node.GetNodeID())
 	}
-	return c.visitNodes(ctx, nil, file, visit)
+	count := 0
+	err := c.visitNodes(ctx, nil, file, func(ctx context.Context, connection Connection) error {
+		err := visit(ctx, connection)
+		if err == nil {
+			count++
+		}
+		return err
+	})
+	if err == nil && 2*count <= len(file.Bootstrap) {
+		return fmt.Errorf("%d of %d bootstrap nodes accepted", count, len(file.Bootstrap))
+	}
+	return err
 }
 
 func (c *bootstrapConnection) visitNodes(ctx context.Context, conn net.PacketConn, file *network.File, visit func(context.Context, Connection) error) error {
```

A further model checked the attempt and its argument, and found that they hold.

**Test.** `TestRegistriesOfTwoOfflineCopiesLoseNoChange` fails without the fix. `TestOnlyOneSideOfAPartitionAcceptsARegistryVersion` is expected to fail.

**Closed** by [reserved versions](../decisions/reserved-versions.md).
