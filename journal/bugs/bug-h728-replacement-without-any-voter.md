# H728: `--replace-committee` failed without any voter, hub or publisher

**Found by** a model that tested the operator's tools. With only members without a seat up, the command exited with "no member reported its newest round".

**Cause.** `newMemberScan` asked only the seats and the full-custody records.

**Fix.** If none of those answers, it also asks the bootstrap nodes and 32 random members. The lost publisher must be named too; see [L705](bug-l705-rotation-after-a-restore.md).

**Cost.** None while a voter answers.

**Test.** `TestScanAsksMembersWithoutASeatIfNoVoterAnswers`.
