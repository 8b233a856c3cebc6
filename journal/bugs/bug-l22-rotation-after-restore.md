# L22: a rotation after a restore revoked acknowledged rounds

**Found by** a model tester (`tester4/rotation_after_restore.py`).

**How it showed.** Five founding nodes were restored from before eight members had taken over. With those eight down, `--rotate-publisher-key` asked nothing and named an old base. `--replace-committee` demanded no node IDs.

**Cause.** The registrar accepted the answers of all voters of the committee that the restored nodes reported. It lacked the rule that elections got in [L2](bug-l2-wiped-quorum-second-chain.md).

**Fix.** Unless half of that committee is intact, the registry's committee must pass the same checks.

**Cost.** After such a restore, these commands need the later members up, or named as lost.

**Test.** `TestRestoredCommitteeNeedsTheAnswersOfTheRegisteredOne`.
