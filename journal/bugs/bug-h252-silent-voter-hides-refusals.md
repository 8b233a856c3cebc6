# H252: one silent voter let an uncheckable span stop commits for good

A model tester found this by reading, and showed it in the simulator. No release had it.

**Trigger.** A minority has signed a span of the namespace index that the other voters cannot check, and a voter stays connected without voting or refusing, as a hostile one can. With five voters, two that signed, two that refused and one silent one, no term started for ten minutes, although four voters were honest and up.

**Cause.** The publisher gave up the span only once the refusals alone ruled out a quorum.

**Fix.** One voter's refusals also end the term if nothing is committed for two more verdict timeouts, while the term's first checkpoint or the refused span is pending.

**Test.** `TestUncheckableSpanStopsNoTermBesideSilentVoters` failed before the fix.
