# S14: one malformed index ended every list

A model tester found this bug.

## How it showed

After a publisher committed one undecodable index entry, `list` exited with 1 for every namespace, also with `--skip-lost` and `--follow`.

## Cause

The lister treated an error of `DecodeIndex` as fatal.

## Fix

Such a round is reported as lost, so `--skip-lost` continues past it. Skipping it by default was rejected, because the entries after the malformed one cannot be read, and may be the reader's own.

## Cost

None. `audit` still passes such a round, whose bytes are recoverable.

## Test

`TestMalformedIndexIsALostRound` failed before the fix. [H720](bug-h720-malformed-index-stops-all-lists.md) has replaced both the fix and that test.
