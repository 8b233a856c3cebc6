# W96: `token list` showed no customers while the chain was unread

## Found

A model tester saw `GET /v1/tokens` answer 200 without customers for 5 minutes, at a wiped publisher that could not read the chain.

## Cause

The route returned the table in any state.

## Fix

It waits like a token change, and then answers 503, while the publisher has not read the chain, a lost round may hold tokens that no snapshot has restored, or the former leader is awaited. A standby that follows the chain still answers.

## Test

`TestTokenTableIsNotListedWhileItsRoundIsUnread` fails without the fix.
