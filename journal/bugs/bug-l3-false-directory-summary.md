# L3: one member's false summary caused early seals, or none

**Found by** a model tester, with a mock member that claimed 100,000 records and answered pulls with empty buckets. The publisher never got the records of new members.

**Cause.** The unverified count ranked the liar above every honest source, and an empty pull changed nothing. The sealer then trusted old summaries.

**Fix.** A source whose pull adds no record of another member loses its priority for two minutes, across reconnections. It stays a source, so an honest peer whose records arrived by another path loses nothing else.
Skipping such a source was rejected for that reason. Seals no longer depend on summaries (`bug-l4-incomplete-directory.md`).

**Cost.** None was measured. A liar still gets an equal share of the pulls.

**Test.** `TestInflatedSummariesHideNoRecordOfOtherPeers` failed without the fix. Its first version passed by mistake: a node with under 16 records asks for a seed, which the liars answered truthfully. Both unchanged reproducers passed once.
