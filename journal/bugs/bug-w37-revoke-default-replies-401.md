# W37: `token revoke default` committed but replied 401

A model tester showed this on real processes. The request used the other publisher's token, which it had just revoked.

## Cause

The handler authenticated again to list the tokens.

## Fix

It writes the list without a second check.

## Test

`TestRevokedOperatorTokensAreRefusedAndReplacedAlsoAfterARestore` fails without the fix.
