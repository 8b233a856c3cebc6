# H711: lower stakes stopped all acknowledgements one window later

**Found by** a model that ran networks over many retention windows. `registry add --stake` lowered six members from 32 columns to 8 without a prompt. When their holds ended, the voters had under 64 columns.

**Cause.** The assessment took the higher of the old and the new count, so it never saw a fall.

**Fix.** `checkSettledCustody` applies both limits of 64 columns to the state after all holds, in which a member has the higher of its stake's count and its offer. A record used to show only an offer through the API, so a configured offer looked like the hold of an earlier change. It now shows both. A model that attacked the fix found the same gap in `--replace-committee`, whose seats `confirmSettledSeats` now checks.

**Limit.** A member that lowers its own offer needs no command, so nothing warns of that.

**Cost.** Two more bytes in the record of a member with a configured offer. The encoding is unchanged.

**Tests.** `TestReplacementIsJudgedByTheCustodyAfterTheHolds` and `TestLowerStakesAreJudgedByTheCustodyAfterTheirHolds`.
