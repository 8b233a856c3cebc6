# W31: `audit` passed over lost rounds

A model tester found this bug.

## How it showed

A member with 8 columns claimed 128. 22 of 30 audits then missed a lost round.

## Cause

A round was read only if all claims together had fewer than 64 columns.

## Fix

Every round whose recovery depends on a single member's claim is spot-checked. So are those that depend on two, if there are at most 2,048.

One part stays open. Damage that no member has noticed is in no inventory, and can only be found by reading. Certainty takes 64 columns of every round, about 800 GB for a full window. A plain audit therefore usually misses such damage until the members' scrub finds it, and `--all-rounds` finds it with a probability.

## Failed attempt

Making `--all-rounds` the default does not close it. In the simulator, `newModelWindow(t, 200, 2, 129_600)` had 65 random columns of each of 100 rounds damaged. A plain audit on 25 Mbit/s named none in 10 s, and `--all-rounds` named 47 in 292 s.

That is near the bound for its reads. A lost round has as few as 65 damaged columns, so k cells of it miss them with a probability of about 2^-k, and nothing but a read shows which round it is. A miss rate of 1% takes 7 cells of every round, about 2 GB for each audit.

## Cost

In a network where fewer than 64 columns have a second copy, a plain audit reads as much as `--all-rounds`.

## Test

`TestFalseInventoryHidesNoLostRound` failed before the fix. The last assertion of `TestAuditSeparatesClaimedRoundsFromSpotCheckedOnes` is expected to fail.

The reproducer now also requires each audit to name the lost round.

## Check by another model

The argument holds. A node with unnoticed damage answers every request as an intact one does, except a read of the damaged cells. The plain audit says only that the members claim enough columns, and names `--all-rounds`. The scrub reaches each round within about a third of a window. A loss needs 65 columns of one round to be damaged at all of their custodians within that time.

The test of the open part is deterministic. It failed under the race detector only because a test that ran in parallel had a data race.

A second model also checked the bound of the failed attempt, and found that it holds.

**Closed** as a limit of the threat model. The product now [claims only what it knows](../decisions/unconfirmed-results.md).
