# S240: a recovery did not wait for the only intact voter

This is the lead that the fix of [S70](bug-s70-reset-precedes-the-reports.md) left. A model tester showed it in the simulator.

**Trigger.** A revocation is confirmed, and most voters are then restored from older copies. An update has a base without that revocation, as it does if no node supplies the newest proof. The intact voter takes part in the election, but its answer to the first push of the token log is late. The revoked token then publishes again until that answer arrives, and for good if the update also resets the operator's token.

**Cause.** The term and the reset waited for any quorum, and the restored voters were one. After a reset, the late report had the signature of the replaced token, and was refused.

**Fix.** The election tells the replicator which voters were recovering. A term that inherits a base, and its reset, wait until the other voters that have answered intersect every quorum, or until all intact electors have answered. Nothing is published meanwhile, and `not_acknowledging` names an awaited voter.
My first fix (1cb1ea32) delayed only resets, and missed the other case. Waiting for all voters was rejected, since one silent voter could then block the reset of a leaked token.

**A second part.** The readmitted voters counted as intact in the next term, so a restart of the publisher or a failover ended the wait. Now a voter that is readmitted after a base stores that with its vote, until it votes for a later round. A term whose electors report it waits for all other voters, silent ones included, because it cannot know which of them the earlier election counted on. The remedy for a lost voter is its removal from the registry, and no longer a restart.
Two other options were rejected. Keeping such voters recovering would have needed a second launch after any interruption. Waiting for all voters after every interrupted base needs no stored state, but would stall ordinary key rotations whenever one voter is down.

**Test.** Both cases of `TestRecoveryWaitsForTheLateReportOfTheOnlyVoterThatWasNotRestored` failed before their fixes, and `TestPublisherThatRestartsDuringARecoveryStillWaitsForTheLateReport` was an expected failure.
