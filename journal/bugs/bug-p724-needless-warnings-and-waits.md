# P724: Needless warnings of reduced durability, and two delays

Open. A model listed it from the journal and the manual.

After more than 32 changes of durability within an hour, a retry gets a warning of reduced durability although its round had full durability. A custody rise can wait indefinitely while about 30% of the members are down. The scrub skips up to a third of its ticks.

## Cause

A checkpoint's `Durability` keeps a bounded number of ranges, and counts older rounds as reduced. A custody rise needs over three fifths of a sample that it never draws again. The scrub does not make up for a skipped tick.

## Test

`TestDurabilityOfARecentRoundSurvivesManyChanges` is expected to fail. The two delays have no test.
