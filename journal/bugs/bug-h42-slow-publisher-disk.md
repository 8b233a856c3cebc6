# H42: a publisher with a slow disk kept its term beside a healthy standby

A model tester showed this on real processes.

**How it showed.** With 3 s for each fsync at the default interval, every acknowledgement took 96 s for as long as the fault lasted.

**Cause.** A publisher stopped renewing its lease only after three intervals without any commit. Commits that lagged did not count.

**Fix.** The publisher pushes each checkpoint's proof to the standbys and writes it too, so it can compare the disks. It stops renewing its lease while its last commit was late, its own write was slow, and a standby confirmed that proof four times faster.

The own time excludes the queue, and the standby's includes its queue and the network. So a slow network, a backlog or shared slow storage cannot make a publisher yield, and two publishers cannot each find the other faster. Without a standby nothing changes. A publisher that gets its term back, because its successor has another fault, keeps it for 50 intervals.

A limit on the lag alone would make publishers take turns on a slow network, and each turn repeats all unacknowledged data.

**Cost.** One empty job for each commit in a network with a standby. In the tester's case, two submissions take 42 s and 46 s, and all later ones 12 s.

**Tests.** `TestDiskIsSlowOnlyBesideAStandbyWithAFasterOne`, `TestSlowPublisherKeepsATermThatItsSuccessorHasReturned` and `TestSlowDiskStallsThePublisherUntilItsNextCommitOrTerm` fail without their part of the fix.
