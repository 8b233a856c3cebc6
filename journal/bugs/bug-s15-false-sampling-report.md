# S15: one member's false report shrank the next round to one or two rows

**Found by** a model tester, with a mock member on an idle network. 1 MB then took two rounds.

**Cause.** The limit suited three quarters of the reports that had arrived. Honest members send none for an empty round, so the liar's was the only one.

**Fix.** After an empty round, a lower limit needs more than a quarter of the usual number of reporters. After a round with rows it needs at least two, because overloaded members may not report at all.
Networks of under four members still follow one report. Ignoring a lone report in both directions was tried, and failed `TestLateReportOnALargerRoundDoesNotDelayTheRecovery`.

**Cost.** If only one member manages to report an overload, rounds shrink only once a second does.

**Test.** `TestFalseReportsShrinkNothingWhileOtherMembersSendNone` failed without the fix. The package's loopback fixture now delivers its report from two members. The unchanged reproducer passed once.
