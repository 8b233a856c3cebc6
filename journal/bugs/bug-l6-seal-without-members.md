# L6: a round that no member had was accepted

**Found by** a model that read the journal; a model tester showed it on real processes. The publisher and two full-custody nodes were cut off from 15 members, accepted a round, and were wiped.

**Cause.** While some column has no ordinary custodian, a majority of all custodians suffices for a seal of reduced durability. Those three nodes were that majority in most columns.

**Fix.** A seal needs a quorum of voters (`bug-l1-rotation-hides-round.md`, which also has the cost). Full-custody nodes can now seal alone only where they are most of the voters, and promise 5's condition then holds.
Deleting reduced seals was rejected, because networks whose members cover under 64 columns would accept nothing.

**Test.** `TestFullCustodyNodesDoNotSealAloneWhileAColumnHasNoOrdinaryCustodian` failed without the fix. The unchanged reproducer passed once.
