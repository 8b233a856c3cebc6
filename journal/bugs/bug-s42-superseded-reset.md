# S42: the publisher key could apply a superseded reset

## Trigger

Two resets are signed before the next term, so only the second enters the log. Whoever has the publisher key can then append the first, which needs no signature. That revokes the operator's token, and makes the first reset's token valid. Found by reading, and shown with a replica.

## Cause

Voters accepted any reset of the configuration that the log lacked.

## Fix

A reset is authorized only while the log has no later one.

## Test

The case `superseded reset` of `TestPublisherKeyAloneChangesNoToken`.
