# H10: a read error caused an endless loop

A model tester found this bug.

**How it showed.** With EIO on a log that had a round with two headers, a goroutine spun, and the process outlived SIGTERM.

**Cause.** The listing repeats until each header is read or withdrawn. The read error was taken for a replaced log, and the reload restored the withdrawn header.

**Fix.** An I/O error no longer means that the log was replaced. An unreadable log fails the listing, and the withdrawal of a single unreadable item survives reloads.

**Cost.** The store keeps about 300 bytes for each unreadable record until it is replaced.

**Test.** `TestListingOfAnUnreadableRoundWithTwoHeadersEnds` failed before the fix.
