# H57: voters with full disks block every election once the token table grows

## Found

A model found it on real processes. Two of five voters had full disks, 800 tokens were created, and the publisher restarted. No election followed, so nothing could be pruned.

## Cause

The fix of [W32](bug-w32-unreadable-round.md#tokens) put the token snapshot into the vote file. That grew until the [reserve](bug-h37-election-with-full-disks.md) was too small for another grant.

## Fix

The snapshot has its own file, which is written after the vote and before the reply. On a full disk, the voter keeps it only in memory.

## Cost

A vote on a round with rows takes two file writes. Any other vote no longer rewrites the snapshot. A voter that has a full disk, or crashes between the two writes, has an outdated snapshot after a restart, which a publisher ignores.

## Test

`TestSnapshotThatDoesNotFitOnTheDiskPreventsNoVoteOrGrant` fails without the fix.
