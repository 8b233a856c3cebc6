# S240: a recovery did not wait for the only intact voter

This is the lead that the fix of [S70](bug-s70-reset-precedes-the-reports.md) left. A model tester showed it in the simulator.

**Trigger.** A revocation is confirmed, and most voters are then restored from older copies. An update has a base without that revocation, as it does if no node supplies the newest proof. The intact voter takes part in the election, but its answer to the first push of the token log is late. The revoked token then publishes again until that answer arrives, and for good if the update also resets the operator's token.

**Cause.** The term and the reset waited for any quorum, and the restored voters were one. After a reset, the late report had the signature of the replaced token, and was refused.

**Fix.** The election tells the replicator which voters were recovering. A term that inherits a base, and its reset, wait until the other voters that have answered intersect every quorum, or until all intact electors have answered. Nothing is published meanwhile, and `not_acknowledging` names an awaited voter.
My first fix (1cb1ea32) delayed only resets, and missed the other case. Waiting for all voters was rejected, since one silent voter could then block the reset of a leaked token.

**What remains.** The readmitted voters count as intact in the next term. So a publisher that restarts before the late report has arrived no longer waits for it. That is also the remedy if the voter is lost. A standby that takes over after the verdict timeout does the same. This lies inside the threat model, since the voter has answered the election, so it is open.
A fix must store the reports before the restored voters are readmitted, so that a restart needs another launch. The log can take them only after the term's first commit, which needs those voters. That was not attempted.

**Test.** Both cases of `TestRecoveryWaitsForTheLateReportOfTheOnlyVoterThatWasNotRestored` failed before their fixes. `TestPublisherThatRestartsDuringARecoveryStillWaitsForTheLateReport` is the expected failure of the rest.
