# P47: `downlink_mbit` did not limit reads

**Found by** a model tester's record check, on real processes. 81e0f60 has it too.

**How it showed.** With a cap of 8 Mbit/s, `GET /v1/data` downloaded at 250 to 400 Mbit/s on loopback.

**Cause.** The fetch engine does not pace reads. Their window grows with the delivery rate, because a client never measures its link, and it also grew beyond a configured cap.

**Fix.** The replies to reads are charged to the cap as they arrive, and reads send no request while they are over 0.3 s ahead of it. That includes small reads and ranges. On a link that is no faster than its cap, they cannot get ahead, and a node without a cap is unchanged.
Small reads share a priority with the round in progress, so capped queries are kept at the end of each queue, where they hold back no other.

The tester's script now shows 8 Mbit/s, against 300 to 500 Mbit/s. One read of each run showed 13 Mbit/s, at the time of a link probe of about 8 MB, which an idle node also receives.

**Cost.** Reads through a node with a cap are slower, also through one that has kept the 25 Mbit/s that `init` used to write. The node's own downloads are not charged to the reads' rate, because either would then delay the other. Together they can exceed the cap.

**Tests.** `TestReadsKeepToTheDownlinkCap` fails without the fix. `TestReadsAtTheDownlinkCapDelayNoOtherRequest` and `TestSmallAndLargeReadsShareTheDownlinkCap` check that the limit starves nothing.

**What remains.** `TestReadsAndBackfillTogetherKeepToTheDownlinkCap` (1.9 times the cap) and `TestProbesKeepToTheDownlinkCap` (4.4 times in the busiest second) are expected failures.
The manual of 81e0f60 calls the setting a cap on the measured rate, with which a node plans, and limits probes only by their daily average. It does not promise a limit on all received traffic, although a user may expect one.
