# L703: two key rotations invalidated the certificates of retained rounds

**Found by** a model that tested the operator's tools. The voters restarted between a rotation of the publisher key and one of the registry key, before the next commit. The second command asked nothing, and `verify` then refused a retained round's certificate for good.

**Cause.** A node writes its committee history only when its stored proof could not restore it. A base invalidates that proof, so after a restart the history ended at its last write. The command checked only the rounds up to the end of the histories.

**Fix.** `committeeHistory.applyBase` continues the history from the base's checkpoint. The command also checks the rounds up to the last commit, and refuses to give up a certificate that `--discard-certificates-through` does not name; see [L724](bug-l724-certificates-of-expired-rounds.md).

**Cost.** None in speed or format.

**Tests.** `TestRestartAfterABaseKeepsTheRecordedCommittees` and `TestRotationRefusesIfTheHistoriesEndBeforeACommittedCommittee`.
