# P724: Needless warnings of reduced durability, and two delays

A model listed it from the journal and the manual. It is partly fixed.

After more than 32 changes of durability within an hour, a retry gets a warning of reduced durability although its round had full durability. A custody rise can wait indefinitely while about 30% of the members are down. The scrub skipped up to a third of its ticks.

## Cause

A checkpoint's `Durability` keeps a bounded number of ranges, and counts older rounds as reduced. A custody rise needs over three fifths of a sample that it never draws again. The scrub did not make up for a skipped tick.

## Fix

The scrub reads the rounds of the skipped ticks as soon as the new round is confirmed. A retry for a round that counts as reduced now waits while the publisher checks it again ([L721](bug-l721-timeout-reduces-durability.md)), so it gets the warning only if too few members confirm it at that time. The custody rise is unchanged.

## Test

`TestScrubMakesUpForItsPausesDuringNewRounds` failed without the fix. `TestDurabilityOfARecentRoundSurvivesManyChanges` is expected to fail. The custody rise has no test.
