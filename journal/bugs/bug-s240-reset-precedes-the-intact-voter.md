# S240: a reset did not wait for the only intact voter

This is the lead that the fix of [S70](bug-s70-reset-precedes-the-reports.md) left. A model tester showed it in the simulator.

**Trigger.** A revocation is confirmed, and most voters are then restored from older copies. An update has a base without that revocation, as it does if no node supplies the newest proof, and resets the operator's token. The intact voter takes part in the election, but its answer to the first push of the token log is late. The revoked token then publishes again, for good.

**Cause.** The reset waited for any quorum, and the restored voters were one. The late report had the signature of the replaced token, and was refused.

**Fix.** The election tells the replicator which voters were recovering. The reset waits until the other voters that have answered intersect every quorum, or until all intact electors have answered. Nothing is published meanwhile, and `not_acknowledging` names an awaited voter.
Waiting for all voters was rejected, since one silent voter could then block the reset of a leaked token.

**What remains.** The readmitted voters count as intact in the next term. So a publisher that restarts before the late report has arrived no longer waits for it. That is also the remedy if the voter is lost.

**Test.** `TestResetWaitsForTheLateReportOfTheOnlyVoterThatWasNotRestored` failed before the fix.
