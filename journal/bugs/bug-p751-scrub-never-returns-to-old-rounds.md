# P751: at a short interval, the scrub never returned to the old rounds

**Found by** the reproducer of L11, which waits for two passes of the scrub, and timed out twice. cf7e2472 needed 48 s for it. No release has the bug.

**Cause.** [The fix of H710](../decisions/open-rounds.md) limited the scrub to four rounds a second. At an interval of 0.5 s it gained on the new rounds at a third of its former pace, and at 0.25 s or less not at all, so damage in old rounds stayed unnoticed.

**Fix.** It reads four rounds per interval again, and slows down only while the next round is overdue. The other timers of that change need not keep pace with the rounds.

**Cost.** An overloaded network at a short interval scrubs more than with the fixed limit.

**Test.** `TestScrubOvertakesTheRoundsOfAShortInterval`.
