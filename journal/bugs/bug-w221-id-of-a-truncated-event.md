# W221: the ID of a truncated event made some subscribers skip its entry

**Found by** a model tester, by reading the code and that of the npm package `eventsource` 2.

**Trigger.** A stream with `include=data` breaks within an entry. The server does that itself if the rest of the data is unavailable.

**Cause.** The ID preceded the data. The standard takes an ID only at the end of its event, but that package takes it at once, and resumes after the entry.

**Fix.** The ID follows the data.

**Test.** `TestTruncatedEventHasNoID` failed before the fix.
