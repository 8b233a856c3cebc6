# W746: a custody hold started at a deposed publisher's round

**Found by** a model tester on real processes. A member was cut off with the former publisher, lowered its offer while its clock was a day behind, and restarted after the partition. It kept its higher count for 73 s of a window of 100 s.

**Cause.** A hold starts, and a fall is placed, at the newest round once two rounds have arrived at the network's pace. A deposed publisher's rounds do that too, with numbers that are far behind. By reading, a fall at such a number would also have given `not_custodied` for rounds that the member had advertised.

**Fix.** Holds advance only if a live round of that term was sealed since the release before the last. Requiring the seal of the newest round would stop them wherever seals take longer than an interval.

**Cost.** No count falls while no round is sealed.

**Test.** `TestUnsealedRoundsNeitherStartNorEndAHold` fails without the fix. The other tests of holds now seal their rounds.
