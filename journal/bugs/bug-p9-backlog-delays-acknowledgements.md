# P9: after a long outage, acknowledgements waited for the whole backlog

**Found by** a model tester, on real processes. After 3,000 rounds without a quorum, the first acknowledgement came 86 to 91 s after a new round was ready, instead of 30 s.

**Cause.** The delay counted from the first complete round after a stalled one, so each older round that completed started it again.

**Fix.** A stalled round is given up once any later round has been complete for 30 s.

**Cost.** More of a backlog is given up and published again.

**Test.** `TestOlderRoundsThatCompleteDoNotRestartTheGiveUpDelay` failed without the fix. The unchanged reproducer measured 29 s in one run.
