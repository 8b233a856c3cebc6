# H63: `registry add` did not say that acknowledgements stay stopped

**Found by** a model tester, on real processes.

**How it showed.** After a reseat, the operator removed the only full-custody node, and confirmed that acknowledgements stop. Adding it again printed no warning, and they stayed stopped until `registry committee --reseat`.

**Cause.** A listed committee seats only members that are up, and a node outside the registry has no record. The check of the voters' columns reported only a fall below 64.

**Fix.** A change now warns while a listed committee has fewer than 64 columns, and names the reseat. The seating is unchanged, because a seat for a member that may never start weakens the quorum.

Another tester saw the warning that a new committee "cannot take over" for added nodes that were already running. The command cannot see those, so the warning now says that they join by themselves.

**Test.** `TestMemberThatGetsNoSeatInACommitteeWithTooFewColumnsCausesAWarning` failed without the fix.
