# S44: a revocation was confirmed while only full-custody nodes had it

## Trigger

Full-custody nodes form a quorum, and no ordinary voter is connected to the publisher. Found by reading, and shown in the simulator.

## Cause

The reply waited for half of the connected ordinary voters, and half of none is none. Data gets a warning in that state, but a token change has none.

## Fix

The reply needs at least one ordinary voter if the committee has any. The change still takes effect, and the error says what is missing.

## Test

`TestChangeIsNotConfirmedWhileEveryOrdinaryVoterIsCutOff`.
