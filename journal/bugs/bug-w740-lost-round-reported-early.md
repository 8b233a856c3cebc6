# W740: a list with data reported a lost round before earlier entries

A model tester ran `list --skip-lost --include-data`, and got the line of an unreachable round before the entries of earlier rounds. A consumer that stores that position would skip them.

**Cause.** Entries waited in a queue for their data, and the reports of lost and skipped rounds did not.

**Fix.** Those reports wait until the entries before them have been visited.

**Cost.** None.

**Test.** `TestRoundsThatAreLeftOutAreReportedInTheOrderOfTheEntries`.
