# W721: A revoked round's columns are served by hash

Open. A model listed it from the journal and the manual, and a model tester showed it on real processes.

A key rotation with `--base-round` revokes a round. Once the chain has passed that number again, a node still serves the round's columns to a request that names its header hash, although it withholds the header.

## Cause

`View.SelectVariant` in `internal/protocol/serving` leaves out revoked variants only for a request without a hash. `Node.ReadHeader` has a check of its own, and the read of a column has none.

## Test

`TestColumnOfARevokedRoundIsNotServedByHash` is expected to fail. A publisher that has only the superseded variant of a certified round may also seal it after `--replace-committee`. That was only read, and has no test.
