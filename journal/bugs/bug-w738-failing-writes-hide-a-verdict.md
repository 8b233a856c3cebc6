# W738: a full copy-on-write disk made an accepted round pending

A model tester filled a btrfs volume under a running member. A round that it had reported as `accepted` was `pending` afterwards, although the verdict was intact in the log.

**Cause.** The log was synced, but the append to the index failed. The next load took the unindexed last group for one that may not be durable, and wrote it again, which needs space on btrfs. When that failed, the new catalog lacked the group, and nothing recorded that.

**Fix.** A load keeps the entries that this process has synced, without a rewrite. A new process cannot know that, so while its rewrite fails, the group's rounds may have verdicts, and requests for those get `backfilling`. The store reports a change once the group is back.

A model tester of this fix showed that the refusal covered only rounds without a stored header. The columns are usually in an earlier group than the verdict, so 8 of 20 restarts still answered `pending`. Any round with an omitted entry is now refused unless it is accepted.

**Cost.** While those writes fail, a round that was really pending gets `backfilling` too.

**Test.** `TestUnindexedVerdictOutlastsFailingWrites` and `TestAcceptedRoundIsNotPendingAfterARestartWithFailingWrites`.
