# W103: `audit` blamed members for postdated rounds that had expired

**Found by** a model tester on real processes (`postdated_rounds.py`). The publisher's clock was a year ahead for 30 s. While those rounds expired, `audit` said that six of eight healthy nodes had failed a check.

**Cause.** Members prune such a round by the time at which they stored it. The audit went by the signed release time, so it expected the round from all while any node still supplied its header.

**Fix.** A refusal of a round whose number has left the window counts against nobody if its release time is in the future and most members have pruned it. The audit checks that at once and after one interval, because members do not prune at the same instant.

**A regression.** The first version ignored the release time. A model tester showed that it excused six of eight nodes that had pruned early because of their fast clocks.

**Remainder.** With a clock that was ahead by just over a window, the release time passes after the members have pruned. If a wiped member still supplies the header, the audit blames them, as in 4 of 18 calls of a model tester. `TestAuditBlamesNobodyForPostdatedRoundsWhoseTimeHasPassed` is expected to fail.

**Cost.** The check of a member that alone has pruned such a round takes one interval longer.

**Test.** `TestAuditBlamesOnlyForPostdatedRoundsWhoseNumbersAreRetained` fails without the fix, and `TestAuditBlamesAMajorityForPruningRoundsThatTheirTimeRetains` with its first version.
