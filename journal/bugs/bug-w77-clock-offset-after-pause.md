# W77: a paused member reported `clock_offset`

**Found by** a model that tried a [lead](../runs/report-leads.md) on real processes, with pauses of 25 and 45 s and rounds of 2 s.

**Cause.** The offset is the least delay of the last eight headers. The headers that had waited during the pause displaced all others.

**Fix.** Headers that arrive within half an interval count as one sample.

**Test.** `TestLateHeadersAfterAPauseShowNoClockOffset`.
