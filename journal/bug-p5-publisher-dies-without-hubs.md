# P5: late custody if the publisher dies and no full-custody node is up (open)

A model's sweep found it in 2 of about 5,000 seeds of an earlier version. Members ask for stripes only after the live round has stalled, and each slow rebuilder adds seconds.

Seed 152197 passes. I also simulated 48 members without a full-custody node, a fifth of them on poor links. Eight runs killed the publisher at the first acceptance, and 16 at fixed times during the release. None had a violation, so I changed nothing, and the cause may remain.

`TestMembersRebuildInTimeWithoutPublisherAndFullCustodyNode` runs such a case, and allows only delays.

Seed 920066 later showed a related case. A publisher starved some columns, no full-custody node was up, and a partition began 1.8 s after the first acceptance. Two members on the smaller side stored their last column 0.14 s late. The times match the rule, unchanged since 81e0f60, that a member rebuilds alone only after an interval.
An earlier start would make every waiting member download 64 columns while its rebuilders are merely slow, which slow links cannot carry, so I did not try it. `TestPartitionDuringARebuildWithoutHubsMissesNoDeadline` runs that seed.
