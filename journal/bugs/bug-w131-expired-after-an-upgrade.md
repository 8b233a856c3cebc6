# W131: An upgraded node called retained rounds expired

Found by a model tester, by reading. It was not released.

**Trigger.** A member of release 0.5.0 is down during `--base-round none`, or during a launch from old backups. It returns with the new release and the new `updates.bin`. On 6 real processes, it stored none of the new rounds 1 to 32, and failed all 27 audits. A damaged `state/retention` has the same effect.

**Cause.** A new state took the last base and launch of the network file for applied, so the store's oldest round was never lowered. The node also reported the reused numbers as a window old.

**Fix.** A new state counts only the bases and launches that precede the store's newest round. Test: `TestNodeWithoutAStateAppliesTheRecoveryThatItMissed`. The same run then failed no audit.

## W132: Rounds that an earlier release had pruned early

A member that had pruned early by its own clock kept that bound after the upgrade. It answered `expired` above the committed floor, and never backfilled those rounds. This was shown in the simulator only.
A node now lowers its store's oldest round to the floor of its proof. After the loss of a proof, a stale one makes it answer `backfilling` for expired rounds until it has a current one. Test: `TestMemberThatPrunedEarlyBeforeTheUpgradeStoresTheRoundsAgain`.
