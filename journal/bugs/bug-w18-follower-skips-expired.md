# W18: a follower skipped expired entries silently

A model tester found this bug.

## How it showed

`list --follow` had printed nothing yet, and was paused for a retention window. It then continued without the entry that had expired meanwhile.

## Cause

Rounds may expire while a list from the oldest round starts. That exemption lasted until the first entry, however late that came.

## Fix

The exemption covers only the rounds up to the list's first checkpoint.

## Cost

None.

## Test

`TestFollowerWithoutAnEntryReportsExpiredRounds` failed before the fix.
