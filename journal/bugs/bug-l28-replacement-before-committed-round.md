# L28: a committee replacement chose a base before a committed round

**Found by** a model tester, on real processes.

**How it showed.** While no node could read its log, a rotation refused and recommended `--replace-committee`. That flag restarted the chain from round 0, and its prompt did not mention the committed rounds.

**Cause.** The check of [H41](bug-h41-quarantined-newest-log.md) covered only a plain rotation.

**Fix.** A replacement makes the same check before its prompt and during the suspension. The refusal names `--base-round`, which lists the rounds that it gives up.

**Cost.** If every log is lost for good and the votes are not, the operator must delete the stores.

**Test.** `TestRotationDoesNotTakeVotersWithoutLogsForANewNetwork`.
