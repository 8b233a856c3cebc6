# L5: a small network lost a round although half of each column's custodians stayed up

**Found by** a model that compared the documents with the brief; a model tester showed it on real processes. Six full-custody nodes were cut off for one round, and the publisher and 20 members then failed.

**Cause.** A column needed a majority of all its custodians only where the ordinary ones outnumbered the full-custody nodes fourfold. But the silent half may be the half that survives.

**Fix.** A held column always needs both majorities. The checker's copy of the clause is deleted too.

**Cost.** A small network waits for its full-custody nodes. In the simulator, 24 members still accept without both of theirs, but not once one member is down too. The wait ends when a node returns or is removed from the registry.

**Tests.** `TestColumnIsHeldExactlyIfEverySurvivingHalfHasASigner` and `TestSmallNetworkWaitsForAMajorityThatIncludesItsFullCustodyNodes` failed without the fix.
Two tests had required the unsafe seal. `TestMembersThatOutnumberTheFullCustodyNodesSealWithoutThem` now has 48 members instead of 24, and the scenario `devnet-no-full-one-member` expects acceptance only after the return.
The reproducer waited for the unsafe acknowledgement. Without one for 90 s, it now fails if any node has accepted a round with the data. It then ends the partition, and applies its original check to the first acknowledgement.
