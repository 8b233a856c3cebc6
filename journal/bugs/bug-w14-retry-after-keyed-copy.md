# W14: A keyed copy ended the retry of its bytes

A model tester showed this on real processes. Between `not_certified` and a retry without a key, the same bytes were published under a key. `list` had three entries instead of two.

## Cause

The index by digest held one entry, so the copy replaced the undelivered one.

## Fix

Both indexes hold all entries. Each undelivered acknowledgement goes to exactly one retry.

## Test

`TestKeyedCopyDoesNotEndTheRetryOfItsBytes` fails without the fix.
