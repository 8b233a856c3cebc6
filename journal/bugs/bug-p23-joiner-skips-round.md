# P23: a new member did not sample a round released after its start

A model's sweep found it in seed 820743. A paused publisher resumed 1 s after a member's first start, and released rounds 3 and 4 within 3 ms. The member stored its custody of round 3, but sampled it only when asked.

**Cause.** A node derives its first round from the time since its start, and assumed that releases are an interval apart.

**Fix.** It counts from one and a quarter intervals before the start. That covers the round that was signed before a pause, and a following release that keeps its schedule. The header's release time would not do, because that round has the time that was planned for it.

**Cost.** A new node samples one or two more rounds.

**Test.** `TestJoinerSamplesBothRoundsOfADelayedRelease` failed before the fix.
