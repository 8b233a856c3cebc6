# W2: `list` omitted retained entries

A model tester found this bug.

## How it showed

After token changes, or one header that skipped round numbers, `list` exited with 0 and without entries that were seconds old and fetchable.

## Cause

The list started one window of round numbers below the newest. Pruning also waits for the clock, and numbers do not measure time. A skip of two windows also made the checkpoint delete its earlier gaps, which raised its first described round.

## Fix

`round.Window` holds both conditions. `Reader.FindWindowStart` searches the counted rounds below the window's first number for the oldest that is retained by its release time. If no node has the header at that boundary and its expiry is unproven, the list names the round as lost. A checkpoint keeps a gap until a window of counted rounds follows it. The voters' rule is unchanged, so earlier versions accept such checkpoints. Only the last window of a gap's numbers is reported as skipped.

`audit` uses the same search, with a margin for the members' clocks, and leaves out skipped numbers.

Walking down until nodes answer `expired` was rejected, because every list would then start among half-pruned rounds.

## Cost

A list from the oldest round sends about four more requests, and two more for each doubling of the extra rounds.

## Test

`TestListCoversRoundsThatAreRetainedByTheirReleaseTime`, `TestAuditCoversRoundsThatAreRetainedByTheirReleaseTime` and `TestSkippedNumbersExpireNoEarlierDecision` failed before the fix.

A new publisher likewise stopped reading retry keys one window of numbers down, and so published a retry again. Its scan now uses the same window, which `TestRetryIsRecognizedAfterAWindowOfRoundNumbersWithinTheRetention` checks.

The reproducer `skipped_numbers_hide_rounds.py` now also asserts the fetch, the retry and the revoked token, which it only logged.
