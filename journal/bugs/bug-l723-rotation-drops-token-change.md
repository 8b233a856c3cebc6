# L723: a key rotation dropped a confirmed token creation

**Found by** a model that followed the leads of earlier reports. The site of the publisher and the hub lost its uplink between the votes and the proof. `token create` succeeded, both disks were lost, and after the rotation the token got 401.

**Cause.** A base takes the token log only from a proof, but the publisher confirmed a change whose proof no ordinary member had stored. In a network with more members than seats, the rotation also did not ask the proof's holders.

**Fix.** If the committee has ordinary voters, a change is confirmed only by a commit whose proof half of its first ordinary receivers have stored. Otherwise the publisher proposes another checkpoint each second until the request's timeout. The rotation asks the holders for the proof of every signed checkpoint that changes the tokens.

**What failed.** Waiting for a commit without `IsDurabilityReduced` never confirmed a revocation with one of two ordinary disks broken, which `TestChangeIsNotConfirmedWhileOnlyFullCustodyNodesHaveIt` showed.

**Cost.** A token change times out, although it takes effect, while most ordinary holders cannot store a proof.

**Tests.** `TestChangeIsNotConfirmedWhileNoOrdinaryMemberHasItsProof` and `TestBaseFindsTheProofOfATokenChangeAtAHolder`.
