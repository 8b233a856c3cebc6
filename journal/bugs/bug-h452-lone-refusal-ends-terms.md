# H452: one voter could end any term that paused its commits

A model tester found this by reading the fix of H252, and showed it in the simulator. No release had it.

**Trigger.** Nothing is committed for 39 s at the default interval, as when rounds are slow to certify, and one hostile voter refuses the zero span. The publisher ended its term, and would end each later one in the same way.

**Cause.** A lone refusal counted if it named the publisher's candidate. That is the zero span most of the time, and is otherwise not proposed until a quorum has checked it.

**Fix.** After a term's first checkpoint, a lone refusal counts only for a span that has been added to a proposal since the last commit. The next term commits rounds before it offers a span again.

**Test.** `TestRefusalsOfAnUnproposedSpanEndNoTerm` failed before the fix.
