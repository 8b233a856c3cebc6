# P33: acceptance waited for the hubs' disks

**Found by** a model that simulated `reference` with 6,000 members at d6ef96c.

**How it showed.** The first round's median wait was 2.27 s instead of about 0.7 s. In a test with 24 hubs whose disks were full, members were still `pending` after half an interval.

**Cause.** The [witness poll](bug-w44-forged-seal.md) asked hubs first, three in each attempt, with timeouts of 0.5 to 3 s. A seal does not wait for the hubs, and a hub that lacks one chunk delays its write for up to 2 s. So a member went through all its hubs before it asked the custodians that had the round.

**Fix.** Once a hub replies with fewer than 64 columns, ordinary members come first. If only hubs were asked until then, the members are asked at once.

**Cost.** Such a round takes some dozens of further requests per member. Hubs that stay silent without becoming suspect still cost one timeout for every three.

**Test.** `TestManyHubsWithFullDisksDoNotHoldBackAcceptance` failed before the fix. [The sweeps](../runs/last-round-sweeps.md#confirmation-with-6000-members) have the figures.
