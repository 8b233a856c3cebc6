# T706: a parallel test's node could answer for a stopped mock node

**Found by** CI on 8 cores. `TestLagFallsOnlyOnEvidence` stopped two of three voters, and the archiver still confirmed the end of the chain.

**Cause.** Every network of `readertest` has the same seed, and so the same ID and keys. Outside virtual time its nodes have ports that the kernel chooses. A stopped node freed its port, and the node with the same index in another test could get it. That node passes the handshake and reports an intact vote, so two of three voters answer.

The failed run left no trace of its ports, so this is inferred. Starting a second network on the freed port gave the same result in 4 of 4 runs, in about the same time. Without a proof at that second node, the result was `unavailable`. `ConfirmCheckpoint` counts only replies to its own requests, so a stopped node cannot count.

**Fix.** A mock's port stays bound until its test ends. The failed test is unchanged.

**Test.** `TestStoppedNodeKeepsItsPort`, which fails without the fix.

A model that reviewed this found no path in the product to that failure, and estimated the collision at under 0.5% per run. So suspect the product if it recurs.
