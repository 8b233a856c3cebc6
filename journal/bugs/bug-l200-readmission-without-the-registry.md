# L200: a restored voter counted as intact without the confirmed registry

The author of the handover suspected this, and a model tester showed it in the simulator.

**Trigger.** Two of three voters confirm a registry, or grant a reservation. One of them is restored, and a publisher readmits it before the registry has spread. A command that then reaches only that voter and the third sees two intact disks, and replaces the confirmed change. Larger committees need several such restores. Reservations never spread, so for them no race is needed. The test shows the readmitted voter without the change, and runs no command.

**Cause.** A readmission restored the vote, the newest header and the checkpoint, but commands use the same flag for the registry and the reservations.

**Fix.** A readmission is now a handover from the intact voters to the recovering ones (`election/readmission.go`). It takes two or more further round trips. A launch skips it, since it supersedes what a restore has lost.
A separate flag for commands would have left elections alone, but it needs stored state and its own rule for launches. It was rejected on paper.

**Tests.** `TestRestoredVoterIsNotIntactWithoutTheConfirmedRegistry` and `TestRestoredVoterRecoversItsReservations` failed before the fix. The first one's case "during a term" was completed only afterwards.
