# H65: an interrupted `network launch` cannot be repeated (open)

**Found by** a model tester, on real processes.

**How it showed.** The command was killed after it had written `updates.bin`. Its repetition failed with "it has configuration 0, expected 1" until `network update` had run without a change.

**Cause.** The launch refuses a publisher that lacks an update of the operator's directory ([L27](bug-l27-launch-without-updates.md)), and counted its own unsent update.

It has no fix or test yet.
