# P450: a reported hub never returned to the plan

A model tester found this by reading, and showed it in the simulator. No release had it. No data was lost.

**Trigger.** A hub restarts, and most members are over 200 ms from the publisher, or the interval is 1 s. Eight rounds after its return the hub was still left out, and each further restart removed another.

**Cause.** The publisher readmitted a hub only in the first half of an interval, and only in a review for which most polled members had answered. In those networks every such review is in the second half, where it repeated the report, so that the report never expired either.

**Fix.** A round's first review may always readmit a hub.

**Test.** `TestFailedHubReturnsAlthoughEveryReviewIsLate` failed in both cases before the fix.
