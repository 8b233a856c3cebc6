# P26: streams of unreachable clients stayed open

A model tester found this bug.

## How it showed

After 64 clients had become unreachable, `/v1/events` answered 429 far beyond the stall timeout.

## Cause

Events are small, so writes fit into the socket's buffer and no deadline applied.

## Fix

Event streams have the stall timeout as their `TCP_USER_TIMEOUT`.

## Cost

Other systems than Linux keep their own retransmission limit.

## Test

[W72](bug-w72-silent-end-of-events.md) has replaced this fix and its test.
