# L14: A slow submission was acknowledged after its start had expired

A model tester showed this on real processes. With one minute of retention, three namespaces each submitted 80% of a window. All were acknowledged, and `fetch` said `expired`.

## Cause

The size limit assumed that a submission gets whole rounds, and nothing checked the age of its first round.

## Fix

Each commit drops an unfinished submission that is older than three quarters of the window, and a finished one whose first round has expired. Both get `queue_full`. The queue holds at most half a window, so that a full one normally drains in time.

Starting the submission again was considered, but it would repeat for as long as the other namespaces stay busy.

## Cost and limits

With a short retention, the largest submission is half a window instead of a whole one. The defaults are unaffected.

## Test

`TestSubmissionIsRefusedBeforeItsFirstRoundExpires` fails without the fix.
