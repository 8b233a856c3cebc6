# H69: lagging commits postponed a committee change without limit

**Found by** a model tester, who read the code. It then showed on real processes.

**How it showed.** With an interval of 250 ms, and slow links or saturated cores, the old committee still served 75 s after `registry add`.

**Cause.** The leader changed the committee only at a moment when its last released round was committed. If each commit takes longer than an interval, there is no such moment. The limit of 64 intervals applied only to unfinished submissions.

**Fix.** After 128 intervals, the leader starts the new term regardless. As after a restart, the data of uncommitted rounds is published again.

**Test.** `TestCommitteeChangesWhileCommitsLagBehindReleases` fails without the fix.
