# W112: a node served the data of a revoked round

**Found by** a model, by reading. Another reproduced it on real processes.

**How it showed.** A client read a reference through a full-custody node after a publisher key rotation. A second rotation with an earlier `--base-round` revoked that round. The node still answered `GET /v1/data` with 200 and the published bytes, while another node answered 503.

**Cause.** The reader remembers which headers of a revoked key it has proven, and did not check stored headers against later rotations, like `Node.ReadHeader` before [S28](bug-s28-api-serves-revoked-header.md). A restarted node without peers refused the read.

**Fix.** The reader skips stored headers that are revoked, as it does with those of peers.

A node can still serve a revoked round's column to a request that names its header's hash. Those cells match the named header, so that is unchanged.

**Test.** `TestDataThatWasReadAfterOneRotationIsRefusedOnceTheNextRevokesIt` fails without the fix. With it, the run on real processes passes.
