# H65: an interrupted `network launch` could not be repeated

**Found by** a model tester, on real processes.

**How it showed.** The command was killed after it had written `updates.bin`. Its repetition failed with "it has configuration 0, expected 1" until `network update` had run without a change.

**Cause.** The launch refuses a publisher that lacks an update of the operator's directory ([L27](bug-l27-launch-without-updates.md)), and counted its own unsent update.

**Fix.** The publisher may lack the newest update if a launch has signed it. Such an update has no base, so it revokes no round. The command sends it after the confirmation and the check for conflicting members, and then signs another.

It does not reuse the first update. The directory may be a backup from after a completed launch, and a lost rotation would then follow that update without a conflict.

**Test.** `TestLaunchThatWasSignedButNotSentCanBeRepeated` fails without the fix. With it, the tester's script passed 3 of 3 runs.
