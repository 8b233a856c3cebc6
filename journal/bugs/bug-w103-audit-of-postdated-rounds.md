# W103: `audit` blamed members for postdated rounds that had expired

**Found by** a model tester on real processes (`postdated_rounds.py`). The publisher's clock was a year ahead for 30 s. While those rounds expired, `audit` said that six of eight healthy nodes had failed a check.

**Cause.** Members prune such a round by the time at which they stored it. The audit went by the signed release time, so it expected the round from all while any node still supplied its header.

**Fix.** A refusal of a round whose number has left the window counts against nobody if its release time is in the future.

**A regression.** The first version ignored the release time. A model tester showed that it excused six of eight nodes that had pruned early because of their fast clocks.

**A release time that has passed.** With a clock that was ahead by just over a window, the release time passes after the members have pruned. If a wiped member still supplied the header, the audit blamed them. A round now also counts as postdated if a later round that its number retains has an earlier release time. Against one network of real processes, 6 of 26 audits failed before, and none of 26 afterwards. `TestAuditBlamesNobodyForPostdatedRoundsWhoseTimeHasPassed` fails without it.

**Members with different uptimes.** The fix at first required that most members had pruned the round. Since they count [uptime](bug-p43-fast-clock-stops-pruning.md), those that were down prune later, and a model tester showed that the audit then blamed the others in 17 of 52 runs. That condition is deleted. `TestAuditDoesNotBlameTheFirstMemberThatPrunesPostdatedRounds` fails with it.

**Cost.** The audit cannot know the age of such a round, so it also excuses a member that has pruned it early. A backdated later round looks the same, so the audit then excuses members that have pruned rounds which only their time retains.

**Test.** `TestAuditBlamesOnlyForPostdatedRoundsWhoseNumbersAreRetained` fails without the fix, and `TestAuditBlamesAMajorityForPruningRoundsThatTheirTimeRetains` with its first version.
