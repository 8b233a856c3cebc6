# H82: an unfinished token change blocked a key rotation or a committee replacement

## Trigger

Voters have signed a checkpoint with a longer token log, its proof is on no member, and it adds no round up to the base. That is the state after a publisher dies during a token change. The command then failed with "members report conflicting checkpoints", also with the `--base-round` that it suggested. After a lost quorum, no publisher could end that state.

A model tester found it with a unit test that was meant to restore the coverage of tokens across a rotation. It was not run on real processes.

## Cause

The base takes its token log from the proof, but did so only after comparing the signed checkpoints with the proven one, which does not extend a longer log.

## Fix

Each candidate gets the proven log before the comparison, as it gets the proven retention floor. The first list of committees after an upgrade caused the same refusal, so a candidate that extends the selected checkpoint within one round is no conflict either.

## Test

`TestBaseKeepsTheProvenTokenLogWhateverItsRoundAndTheSignedCheckpoints` and `TestSignedCheckpointThatOnlyAddsCommitteesIsNoConflict`.
