# H9: a round stayed pending after a transient read error

A model tester found this bug.

**How it showed.** Reads failed for 13 s while a sampled round awaited its seal. It stayed `pending` until a restart.

**Cause.** The search for the seal took the unreadable round for an absent one and dropped it.

**Fix.** The store reports when the round is readable again, or has its header back (`bug-w8-lost-log-unreported.md`), and the search resumes. Returning the listing's error would not have covered a header that was withdrawn and fetched again.

**Cost.** None is known.

**Test.** `TestRoundsOfAnUnreadableLogCountAsMissingAndResumeAfterwards` failed with that rescan removed.
