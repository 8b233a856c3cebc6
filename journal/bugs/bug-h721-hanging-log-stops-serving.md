# H721: Hanging reads of one log stopped all serving

A model listed it from the journal, and a model tester showed it on real processes: `fetch` of an intact round timed out.

**Cause.** All reads for peers share four workers, and those of the API two. Each request for the hanging log took one for good.

**Fix.** A read of a segment's file fails after 10 s, and further reads of that file fail at once while the abandoned call runs. The segment then takes the path of any unreadable one: its rounds are `backfilling`, and it is quarantined and fetched again if it does not return. The timeout is ten timers in a row, so that a paused process loses only one.

Bounding the workers per segment was rejected. The peer whose read hangs would never be served again, and backfill's only worker would hang too.

**Cost.** Each read runs on a goroutine of its own and is copied once. Other reads can wait 10 s for the first timeout.

**Tests.** `TestHangingReadsOfOneLogDelayNoReadOfAnother` fails without the fix. `TestHangingFileFailsAtOnceUntilItsCallReturnsOrItIsRenamed` covers the wrapper. The tests that inject a fault at each call stack turn the timeout off, because all reads would otherwise have one stack.
