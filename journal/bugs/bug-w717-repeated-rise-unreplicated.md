# W717: A repeated custody rise was confirmed although no peer had stored it

Found by a model tester of custody. A member's count fell from 64 to 56. It was cut off seconds later, and an offer of 64 succeeded. After a disk loss it advertised 56.

## Cause

The check of a rise compared only the count in each peer's last summary, which was still that from before the fall.

## Fix

A summary also has the custody sequence of the stored record, and a rise needs its own or a later one. Forgetting the old reports would not suffice, because a peer that has missed the fall reports 64 again, and stores the fall's record later.

The cost is one field in peer protocol 4, and one more summary to each connected member whose custody sequence rises without a new count.

Tests: `TestRiseAfterAFallIsNotConfirmedByTheReportsOfTheFirstOne` and `TestRiseRightAfterAFallIsConfirmed`.
