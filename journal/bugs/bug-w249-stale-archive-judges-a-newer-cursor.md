# W249: a stale archive judged the cursor of a later configuration

A model tester found this by reading, and showed it with mock nodes. No release had it.

**Trigger.** The operator gives up rounds with `--base-round`. A client moves with a cursor of the new chain to a gateway that lacks the update, and whose archive has no later segment yet. The gateway listed the discarded entries if the cursor was at the base, and otherwise replied 410 `discarded` to a valid cursor.

**Cause.** The network's catalog refuses such a cursor as `unavailable`, which is what sends a page to the archive. That had no such check.

**Fix.** A page of the archive needs the cursor's configuration too.

**Test.** `TestStaleArchiveJudgesNoCursorOfALaterConfiguration` failed before the fix.
