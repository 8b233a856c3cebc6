# W222: a cursor skipped an entry once an earlier one had expired

**Found by** a model tester, by reading the code. It was shown with a mock source only.

**Trigger.** An entry of release 0.3.0 spans a round without a certificate, and a cursor lies within the round in which it ends. The entry's first round then expires.

**Cause.** Such an entry can no longer be shown to count, so it leaves the list. The cursor counted the round's entries before it, and so moved on by one.

**Fix.** The cursor counts the entries after it. Only a namespace's first entry in a round can start in an earlier one.

**Test.** `TestCursorSkipsNothingOnceTheEntryBeforeItHasExpired` failed before the fix.
