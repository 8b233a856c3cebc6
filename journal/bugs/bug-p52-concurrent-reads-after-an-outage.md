# P52: concurrent reads failed after an outage within their timeout

**Found by** a model tester, on real processes.

**How it showed.** Six to eight large reads shared a member's downlink of 8 Mbit/s, which was down for 18 to 24 s. About 10 s after it had returned, some got 503, although the timeout is 30 s and the others were downloading. Since the fix of [P47](bug-p47-downlink-cap-and-reads.md), `downlink_mbit` has the same effect as a slow link.

**Cause.** Once a read has lacked a source, its wait for the downlink counts toward its timeout. The fix of [P42](bug-p42-short-outages-fail-fetch.md) renews that only for parts of the same download.

**Attempt.** A read forgot its failed columns once, when any other read obtained a column. The test still failed in 8 of 8 runs. Renewing the timeout by every other read was not built, because a read of a lost round would then never end on a busy node.

Forgetting them at the end of the timeout failed too. A trace showed why: after the outage the custodian stalled again every few seconds while it was sending, and each stall left all waiting reads without a source, although it had never been asked for them.

**Fix.** At its timeout, a read does not count a column as failed while one of its custodians is sending chunks to any read. That ends once a node has refused this read, or after four timeouts. So a lost round is still reported after one timeout, whether its custodians refuse or are dead.

**Cost.** A custodian that ignores one round and serves others delays the failure of that round's read to four timeouts.

**Test.** `TestConcurrentFetchesOnASlowLinkSurviveAnOutageWithinTheTimeout` was the expected failure.
