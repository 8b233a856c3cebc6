# W721: A revoked round's columns were served by hash

A model listed it from the journal and the manual, and a model tester showed it on real processes.

A key rotation with `--base-round` revoked a round. Once the chain had passed that number again, a node still served the round's columns to a request that named its header hash, although it withheld the header.

## Cause

`View.SelectVariant` left out revoked variants only for a request without a hash. `Node.ReadHeader` had a check of its own, and the read of a column had none.

## Fix

It leaves them out for every request, so columns, headers and verdicts get the same refusal, from peers and over HTTP.

## Cost

After a key rotation, a read of a column by hash also reads the round's header, as a read by number already did.

## Test

`TestColumnOfARevokedRoundIsNotServedByHash` fails without the fix.

A publisher that has only the superseded variant of a certified round may seal it after `--replace-committee`. That was only read, and has no test.
