# H80: publishers exchanged the term every 1.5 s during an unconfirmed import

## Trigger

An upgrade from 0.3.0 with two intact publishers. A model tester counted 76 elections in two minutes on real processes. Both publishers asked for the confirmation.

## Cause

Every publisher in doubt yielded, also the former leader, although no other can do better.

## Fix

A publisher yields at once only to a connected former leader, and then no longer asks. The former leader's term still ends by the general timeout for a term without rounds.

## Test

`TestOnlyTheFormerLeaderAsksForAConfirmationWhileItIsUp`.
