# W12: `sample --round` reported a superseded header

A model tester found this bug.

## How it showed

A deposed publisher was cut off from the members, but not from clients. 15 of 90 commands called its empty variant available, while the acknowledged round was not.

## Cause

A read by number trusted the first reply if that had only one term.

## Fix

The variant's term is compared with the newest header's. If it is lower, six nodes are asked for their variants before the chain decides. A variant above the newest round is not returned. `audit` likewise asks a second node for a page with an earlier term. Requiring a certificate was rejected, because uncertified rounds can be sampled too.

## Cost

A read by number takes three more requests, and six more for a round of an earlier term. A client that reaches only stale nodes still sees their chain.

## Test

`TestOneStaleNodeDoesNotDecideARoundsHeader` failed before the fix.
