# P3: links become too slow for a released round (open)

A model listed it from this journal. A released round cannot shrink. In `scenarios/links/links-below-floor.toml`, eight columns of 24 rows have 402 kB, which take 27 s at 120 kbit/s. Custody is due within 24 s, so no order of work meets the deadline. Less extreme falls belong to [P2](bug-p2-slow-link-deadlines.md).

`TestLinksTooSlowForAReleasedRoundMissNoDeadline` is expected to fail. It requires that delays are the only violations: no answer is wrong, and all members catch up.
