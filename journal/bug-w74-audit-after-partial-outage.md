# W74: `audit` called intact rounds lost after a partial outage that had ended

**Found by** a model tester on real processes (`audit_after_partial_outage.py`). The auditor reached one member for 25 s, and reported up to 45 intact rounds.

**Cause.** The fix of [W65](bug-w65-partial-outage-skips-rounds.md) checked the reach only at the end, when the link was back.

**Fix.** Between two such checks, and once failed members may be dialed again, the audit reads up to 32 random lost rounds again. If one is readable, the whole audit is repeated, because its findings on members are wrong too. The third such audit ends with an error.

**A recurring outage.** Another model tester's link was down for 20 to 25 s and up for 5 to 8 s, so both checks passed and the reads fell between them: 16 of 120 audits reported intact rounds. The reach is now checked every second in between too, and 0 of 72 did. `TestPartialOutageDuringTheConfirmationOfALossLosesNoRound` failed in 7 of 10 runs before the fix, and in none of 200 after it.

**Cost.** An audit that finds a loss takes 10 s and one read longer.

**What remains.** Among far more than 32 rounds that are really lost, the sample can miss a few intact ones. A partial outage that costs no round still makes members count as unreachable.

**Test.** `TestRoundThatIsReadableAtTheEndOfAnAuditIsNotLost`.
