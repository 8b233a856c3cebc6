# W715: `list --follow --include-data` omitted its first entry

A model tester paused a follower for most of a window, before it had printed anything. An entry that was published meanwhile, and whose first round had expired, was left out without an error.

**Cause.** A list from the oldest round drops the entries whose start has expired, until it has delivered one. The rule had no upper bound, so it also covered entries that were committed after the call began.

**Fix.** Only entries that end at or before the list's first checkpoint are dropped. A later one gives `expired`.

**Cost.** None.

**Test.** `TestFollowerReportsTheExpiryOfAFirstEntryThatFollowsItsStart`.
