# W743: a publisher trusted its lease after its machine was suspended

**Found by** a model tester on real processes (`suspended_publisher.py`), which emulated the suspension with SIGSTOP and an offset of the monotonic clock.

**How it showed.** The standby took over during a suspension of 40 s, and acknowledged an entry. For up to 13.5 s after the resume, the former publisher confirmed lists without that entry, and gave a definitive 401 for a token that the standby had created.

**Cause.** Both bounds were measured with the monotonic clock, which omits a suspension on Linux.

**Fix.** If the wall clock has gained over 100 ms on the monotonic one, the publisher discards the renewals and the commits whose messages it had sent before.

**Cost.** A forward step of the wall clock has the same effect: for one heartbeat period clients ask the voters, and an unknown token waits for the next commit.

**Limit.** A virtual machine whose wall clock also stands still during a pause cannot notice it until that clock is corrected.

**Tests.** `TestSuspensionEndsTheLeaseUntilItsRenewal` and `TestUnknownTokenIsNotRefusedAfterASuspension`.
