# W91: `list --skip-lost` dropped intact rounds below a lost header

**Found by** a model tester on real processes (`skip_lost_with_stale_page.py`). One segment was lost on all nodes, and 4 of 24 members had been behind a partition since round 3. In 9 of 48 lists, the 15 intact rounds below the segment were named as lost, with exit status 0.

**Cause.** A page of headers came from the first node that had any of them. A missing header was then sought by its hash. Below a lost header the hash is unknown, and nobody was asked.

**Fix.** The list then searches the 64 rounds up to that one for headers that it lacks, until it has a certified one or the search fails. A failed search covers all of its rounds, which keeps the gain of [P39](bug-p39-list-checks-reach-for-each-lost-round.md).

**Cost.** A run of lost headers takes up to two more failed searches.

**Test.** `TestStalePageLosesNoRoundBelowALostHeader` fails without the fix.
