# P10: a wiped member rebuilt only two rounds a second

A model tester found this bug.

**How it showed.** Without a publisher or full-custody node, a member that alone held a column still lacked hundreds of 1,000 one-row rounds after two minutes.

**Cause.** Only the eight surveyed rounds were rebuilt, and each survey first waited 4 s. Eight unrecoverable rounds could also occupy all surveys.

**Fix.** A survey that replaces that of a rebuilt round tries its round at once. If no peer shares the missing columns and its own rebuilder has no queue, the member gathers 64 columns itself. Otherwise it asks for stripes. A survey that has found its round unrecoverable no longer counts toward the eight, up to 64 in all.

Skipping the surveys' delay was rejected, because their queries could then exceed the peers' rate limit. In the simulator, with 16 members and its wide-area delays, stripes alone gave 9 rounds a second, since a rebuilder starts eight per interval. Gathering alone gave 4.5, and both 10. On loopback, with real processes on busy cores, the 1,000 rounds took about 20 s.

The reproducer killed the publisher during a release, which left one round that no node could rebuild. It now waits until the newest round is accepted, checks the member's logs, and refuses to judge a run in which at most 240 rounds have a row.

**Cost.** A gathering member downloads 64 columns for each round. On wide-area links, small rounds are still limited by round trips, not by bandwidth.

**Test.** `TestOldRoundsAreRebuiltWithoutADelayForEachSurvey` failed before the fix, and `TestUnrecoverableRoundsDoNotBlockTheRebuildOfOlderOnes` with a limit of eight surveys.
