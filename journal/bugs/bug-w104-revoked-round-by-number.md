# W104: a node served a revoked round by its number

**Found by** a model, by reading. Another reproduced it on real processes.

**How it showed.** A full-custody node was down during a rotation with `--base-round` and a second rotation. It started with the newest `updates.bin` and no peer. For the number of a revoked round it reported `accepted` with the revoked hash and served that round's column, although the chain has another round there. With peers, no read showed it.

**Cause.** The second base raised the node's newest round above the revoked ones, and a round's only stored header counts as the chain's. Only `ReadHeader` checked for a revocation ([S28](bug-s28-api-serves-revoked-header.md)).

**Fix.** `View.SelectVariant` skips revoked headers for a read by number, so verdicts and columns get `backfilling` until the chain's header arrives.

**Cost.** After a publisher key rotation, each such read also reads the round's headers.

**Test.** `TestRevokedRoundBelowALaterBaseIsNotServedByNumber` failed without the fix.
