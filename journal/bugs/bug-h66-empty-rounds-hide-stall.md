# H66: empty rounds hid a stall of all data

## Found

A model tester showed it on real processes, also on 81e0f60. In a small network whose only full-custody node was down, rounds with rows were given up while empty ones were committed. Two customers got no answer for the whole outage. If only the leader's link to that node was cut, the standby did not take over.

## Cause

Every commit restarted the submitters' timeout and the timeout for a takeover.

## Fix

After a commit that gives up a submission's round and counts none, a further commit restarts those timeouts only if it counts a submission's round, or the queue is empty. The status reports the stall. On real processes, the customers then got 503, and with the cut link the standby took over and acknowledged both submissions.

## Cost

If the repetition of a round takes more than three intervals, a standby can take over about one interval earlier than before.

## Test

`TestCommitsOfEmptyRoundsDoNotHideThatAllDataIsGivenUp` fails without the fix.
