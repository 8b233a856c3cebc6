# L718: a cut-off publisher readmitted a restored committee

A model listed this from the journal, and a model tester showed it on real processes. A publisher was cut off across a failover and a change of committee. It readmitted the restored former voters, and acknowledged an entry that left `list` after the partition.

**Cause.** A running term readmitted voters once all had answered, even if none was intact. An election needed a launch in that state.

**Fix.** A readmission needs half of the voters intact, or a launch. If the voters that answer could elect a publisher, the term ends, so that the launch signs an update, which supersedes the terms that absent nodes know.

**Cost.** If most voters lose their disks at once, a running publisher now needs `network launch` too. With a single voter, that is every loss or move of its disk.

**Tests.** `TestCutOffPublisherDoesNotReadmitARestoredCommittee` and `TestWipedMajorityRejoinsOnlyAfterALaunch`, which replaces tests that required the unsafe readmission.
