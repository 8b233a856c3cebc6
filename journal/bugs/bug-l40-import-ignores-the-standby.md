# L40: an upgrade from 0.3.0 dropped the tokens that only a standby had

## Trigger

The former leader starts the upgrade with an empty or old disk, and the standby with an intact one. A model tester showed on real processes that every customer then got 401 for good, without a question to the operator. 0.5.0 keeps them.

## Cause

0.3.0 stored tokens only on the publishers' disks, and the import read only the leader's. It asked the operator only if that table had a valid token, so an empty disk raised no doubt.

## Fix

The importer asks every other publisher for its table, and merges them. It is in doubt while one has not answered. The operator still confirms a table with valid tokens, because a lost disk may have had the only revocation (W6).

A doubt alone would have been shorter, but the operator could then choose only one of two incomplete tables.

## Test

The cases of 0.3.0 in `TestImportHasEveryRevocationOrIsInDoubt`, and the tester's script on real processes.
