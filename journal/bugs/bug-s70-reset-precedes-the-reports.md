# S70: a reset in a recovery dropped a confirmed revocation

## Trigger

A confirmed revocation, and then a recovery to an older or empty log together with `--reset-operator-token`. The revoked token published again, although every voter had its revocation. With an empty base that names no log and a restored publisher, this needs no further fault. With an older base, the voters must answer the first push later than the first proposal, as when they are loading or writing their logs. Found by reading, and shown in the simulator.

## Cause

The publisher appended the reset as soon as its term had started. The revocations that voters reported afterwards had the signature of a replaced token, and were refused. S43's fix covered only the reports that had arrived by then.

## Fix

The reset waits until a quorum has answered a push of the whole log. No token publishes and no change is taken meanwhile, since the term is ready only after the same condition.

## Test

`TestResetInARecoveryWaitsForTheRevocationsOfAQuorum`. Both cases failed before the fix.
