# P5: late custody if the publisher dies and no full-custody node is up (not reproduced)

A model's sweep found it in 2 of about 5,000 seeds of an earlier version. Members ask for stripes only after the live round has stalled, and each slow rebuilder adds seconds.

Seed 152197 passes. I also simulated 48 members without a full-custody node, a fifth of them on poor links. Eight runs killed the publisher at the first acceptance, and 16 at fixed times during the release. None had a violation, so I changed nothing, and the cause may remain.

`TestMembersRebuildInTimeWithoutPublisherAndFullCustodyNode` runs such a case, and allows only delays.
