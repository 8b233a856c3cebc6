# H27: brief read errors left intact rounds unavailable

A model tester found this bug.

**How it showed.** All nodes' reads failed for 15 s. A minute later, intact rounds were still unavailable, until a restart.

**Cause.** An item was withdrawn after any read error, and only a commit, an eviction or a restart loaded its segment again. No peer had anything to commit.

**Fix.** `Disk.RecheckFiles` runs every second. It reads unreadable logs and items again, and lists and reports those that are back. Items are tried with a backoff of up to 32 s, and no longer once a peer's copy replaces them, because a bad sector can block a disk.

**Cost.** None on an intact store.

**Test.** `TestUnreadableItemIsListedAgainOnceItIsReadable` failed with the repeated read removed.
