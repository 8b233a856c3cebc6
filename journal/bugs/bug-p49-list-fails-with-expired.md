# P49: `list` from the oldest round failed with `expired`

**Found by** two model testers, on real processes.

**How it showed.** The publisher's clock was a year ahead for 30 s, and a member was wiped afterwards. While those rounds expired, `list` without `--from-round` printed a few entries and failed with `expired`.

**Cause.** The wiped member pruned those rounds later than the others, and supplied their headers and the indexes that lay in its columns. The list passes over expired rounds only until its first entry, so one readable index before an expired one ended it.

**Fix.** Before its first entry, the list starts after the last expired round of each batch of 128. The proof that a round has expired covers all earlier ones, and the walk over the headers already used it so.

With the publisher stopped, 5 of 7 lists failed without the fix during the 15 s in which it showed, and none of the 7 beside them with it.

**Limit.** A list that has printed an entry still fails if a later round expires before it is read, because it would otherwise have a gap. That includes a member that prunes over 128 rounds late.

**Test.** `TestListFromTheOldestRoundStartsAfterTheLastExpiredIndex` fails without the fix.
`TestListFromTheOldestRoundPassesAnExpiredIndexOfALaterBatch` is the expected failure for a member that prunes over 128 rounds late.

**Closed** by the [committed floor](../decisions/retention-floor.md), which replaces the rules and tests above. `TestListStartsAtTheFloorAlthoughANodePrunesLate` covers it.

**Remainder.** If the floor passes an unread round after the list has printed an entry, the list ends with a truthful `expired`. Skipping would leave a silent gap in the output, so a fix needs an entry that reports the gap.

A fix without a gap (built later): a list from the oldest round holds its entries back until it has passed the rounds that the checkpoint's marks show to be near expiry, and drops those that expire meanwhile.

**Narrowed** by the [namespace index](../decisions/namespace-index.md). The expiry of a round without the namespace's entries no longer matters, and the first entry waits for the next 256 rounds with entries. The fix above was put off: with an entry in every round, the first mark is 2,025 rounds and 9.5 MB away, which alone exceeds the 3 s for a first entry at 25 Mbit/s, and a consumer that pauses would still fail.

**Fixed** in that way. Before its first entry, a list from the oldest round reads the rounds that are 63/64 of a window old, which the next floor can pass. It holds up to 524,288 entries meanwhile. The cost is the delay computed above, only for a namespace with entries in most rounds, and only once the network is a window old. A consumer that then falls behind the floor gets a truthful `expired`, as a follower does. `TestListFromTheOldestRoundCompletesWhileTheFloorRises` was the expected failure, and its checkpoint now has the marks that precede a rise of the floor.
