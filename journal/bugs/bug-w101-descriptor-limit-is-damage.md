# W101: the descriptor limit was reported as disk damage

**Found by** a model tester, on real processes. 81e0f60 does the same.

**How it showed.** A member with an intact disk ran out of file descriptors for a few rounds. It then reported `disk_damage`, which lasts for 24 hours and suggests replacing the disk.

**Cause.** Every failure to open or read a segment counted as damage.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` no longer count. The rounds are still withdrawn until they can be read again.

**Test.** `TestTransientReadErrorsLoseNothing` now checks the count, and fails without the fix.
