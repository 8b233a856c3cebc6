# S9: One customer's retries blocked the whole API

A model tester showed this on real processes. 3,200 concurrent retries of one queued submission held every connection. Not even `/healthz` or the token's revocation got a reply.

## Cause

A retry released its share of the queue when it joined the original, and nothing bounded the waiting requests.

## Fix

Requests whose upload has ended are counted like submissions: 1,024 in all, an equal share for each customer beyond that, and never more than 2,048 of the 3,072 connections.

Keeping the retry's allocation would refuse retries exactly when the queue is full of their originals.

## Test

`TestWaitingRetriesAreBoundedForEachCustomer` fails without the fix.
