# L50: a wrong clock lets a lost update undo a launch

**Trigger.** One update is signed on a machine whose clock is a year ahead, or a launch on one that is an hour behind. All nodes but one are wiped, the network is launched from a backup of the operator's directory, and the last node returns. On 8 real processes, every node then discarded the launch and a later confirmed update, switched to the lost chain, and stopped acknowledging.

**Cause.** Versions are the signing machine's time, and nothing checked it. The journal of the design named only the clock that is behind.

**Fix.** `chooseVersion` refuses if most of the visited bootstrap nodes differ by over a minute. Taking their time instead was rejected, because two of them could then use up the versions. Test: `TestWrongClockSignsNoUpdateAndNoLaunch`.
