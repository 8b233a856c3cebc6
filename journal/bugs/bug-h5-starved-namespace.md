# H5: 64 small customers starved a larger submission

A model tester showed this on real processes. While 64 customers each submitted 100 bytes after every reply, a 7 MB submission made no progress and got no reply.

## Cause

An emptied namespace was forgotten, so on its return it sorted as never served and took one of the 64 slots.

## Fix

A new namespace starts as if it had been served in the last round. The order uses a count of closed rounds, because round numbers can fall after a rewind.

## Test

`TestReturningNamespacesDoNotStarveALargerSubmission` fails without the fix.
