# H63: acknowledgements stayed stopped after `registry add`

**Found by** a model tester, on real processes.

**How it showed.** After a reseat, the operator removed the only full-custody node, and confirmed that acknowledgements stop. Adding it again printed no warning, and they stayed stopped until `registry committee --reseat`.

**Cause.** A listed committee seats only members that are up, and a node outside the registry has no record. The check of the voters' columns reported only a fall below 64.

**First change.** A change now warns while a listed committee has fewer than 64 columns, and names the reseat. The seating is unchanged, because a seat for a member that may never start weakens the quorum.

Another tester saw the warning that a new committee "cannot take over" for added nodes that were already running. The command cannot see those, so the warning now says that they join by themselves.

**Fix.** If a listed committee has too few columns after a change that adds members, the command waits up to 30 s for their records, and then reseats the committee. It still seats only members that are up, and confirms no hazard of that reseat.
On real processes, with the node added again after 0, 5, 20 and 90 s, the command took under 3 s and acknowledgements resumed.

**Cost.** Such a change signs two registry versions, and takes 30 s if an added member is not running.

**What remains.** A member that starts after the command still needs `registry committee --reseat`, which the warning names. Only the registry key can sign a seat, and no node has that key.

**Tests.** `TestReaddedFullCustodyNodeGetsASeat` fails without the reseat. `TestMemberThatGetsNoSeatInACommitteeWithTooFewColumnsCausesAWarning` failed without the warning.
`TestReaddedFullCustodyNodeThatStartsAfterTheCommandGetsASeat` is the expected failure for the remainder.

**Closed.** If the members that joined keep too few columns, the command now also seats those that did not. The feared weaker quorum cannot act, because the election lets a committee with unstarted voters take over only if it can spare them. The expected failure is now a plain test that also publishes. If several are added and one never starts, or another registry change comes first, `--reseat` may still be needed, and the command says so.
