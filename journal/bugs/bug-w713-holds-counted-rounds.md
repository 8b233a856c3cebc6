# W713 and P703: A change of the interval shortened or prolonged custody holds

Found by a model tester of a network's life over many windows.

- **W713.** After a sixfold interval, a member with a fast wall clock dropped 56 columns a quarter into the window.
- **P703.** After a sixth of the interval, a fall took 83 s in a window of 48 s.

## Cause

A hold ended after a window by the wall clock and by the count of rounds. That count was compared with the current `RetentionRounds`, although the rounds had other intervals.

## Fix

A hold ends when the committed floor has passed its first round. The wall clock must still show a window too, so a hostile floor alone shortens no hold.

The cost is that a hold is as late as the floor: by up to 3% of a window and seven intervals, and by any time without a quorum. The stored format is unchanged.

Tests: `TestLongerIntervalAndAFastClockDoNotShortenAHold`, `TestShorterIntervalDoesNotProlongAHold` and `TestHoldEndsByTheFloorWhateverTheNumberOfRounds`.
