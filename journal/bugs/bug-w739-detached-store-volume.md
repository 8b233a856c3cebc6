# W739: a detached volume reverted verdicts

A model tester unmounted the volume of `store/` under a running member. Accepted rounds became `pending`, and the node backfilled and accepted rounds below the mount point, which the volume hid again after a restart.

**Cause.** The volume was checked only at the start. Later the store took missing files for deleted ones, and created its directories again.

**Fix.** The store uses its directory through `vfs.BindDirectory`. While the path leads to another directory, every operation fails with a read error. A first version checked only writes and missing files, and a model tester then had it read an old store below the mount point. So the rounds are unreadable, and `store_failure` names the remedy.

**Cost.** One `stat` for each file that is opened. A volume that returns as another device needs a restart.

**Test.** `TestDetachedVolumeIsUnreadableAndNothingIsWrittenBelowIt` and `TestOldStoreBelowADetachedVolumeIsNotRead`.
