# H721: Hanging reads of one log stopped all serving

A model listed it from the journal, and a model tester showed it on real processes: `fetch` of an intact round timed out.

**Cause.** All reads for peers share four workers, and those of the API two. Each request for the hanging log took one for good.

**Fix.** A read of a segment's file fails after 5 s, and further reads of those bytes fail at once while the abandoned call runs. That withdraws the item, like a bad sector. If the log's last descriptor times out too, the segment takes the path of any unreadable one: its rounds are `backfilling`, and it is quarantined and fetched again if it does not return. The timeout is ten timers in a row, so that a paused process loses only one.

Bounding the workers per segment was rejected. The peer whose read hangs would never be served again, and backfill's only worker would hang too.

**A regression.** The first version refused the whole file after one timeout. A model tester showed that a bad sector whose EIO took 15 s was then never repaired, disabled its segment at each read, and kept the salvage from the items after it. A slow disk also had its logs quarantined at a start.
Now only 16 abandoned calls refuse a whole file, the start has no timeout, and a timeout causes no quarantine while the rest of the disk is slow too (`TestSlowBadSectorLosesOnlyItsItem`, `TestSlowDiskCausesNoQuarantine`). So a start still waits for a newest log that hangs.

**Cost.** Each read runs on a goroutine of its own and is copied once. Other reads can wait 10 s until a log has failed. A disk whose reads all take over 5 s serves nothing.

**Tests.** `TestHangingReadsOfOneLogDelayNoReadOfAnother` fails without the fix. `TestHangingFileFailsAtOnceUntilItsCallReturnsOrItIsRenamed` covers the wrapper. The tests that inject a fault at each call stack turn the timeout off, because all reads would otherwise have one stack.

**A second regression.** A model tester delayed one read of an index by 7 s. The loader took the timeout for a bad sector and discarded the index, so a wrong byte in a descriptor of the log, which the index makes harmless, truncated that log. A timeout now fails the load, which is repeated. `TestSlowIndexReadTruncatesNoLog` fails without that. By reading, an index that fails with EIO beside such a byte still takes the truncating path, and the node then fetches those rounds again.
