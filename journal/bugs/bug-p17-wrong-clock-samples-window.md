# P17: a wrong first clock made a node sample the whole window

A model found this bug in a check of the promises (`sixth-promise-check.md`).

**How it showed.** A node first started with a far wrong clock, and restarted with the right time before it had caught up. It then sampled every retained round.

**Cause.** The difference of the two times counted as time since it joined.

**Fix.** That difference counts for at most an hour. Ignoring only a negative one would not cover a first start in 1970.

**Cost.** A node that stays down for longer before its first catch-up samples the older rounds only when asked. It still backfills their custody.

**Test.** `TestWrongClockAtTheFirstStartDoesNotSampleTheWindow` failed before the fix.
