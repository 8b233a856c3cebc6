# L24: a key rotation trusted a fully restored committee

**Found by** a model tester, on real processes.

**How it showed.** Every voter was restored from a backup, and the intact publisher was stopped. `--rotate-publisher-key` asked nothing, and made the rounds after the backup invalid for good. Wiped voters did the same while intact members without seats were down.

**Cause.** The answers of all voters were enough, even if none was intact. An election in that state waits for `network launch`.

**Fix.** Unless half of the voters are intact, or every registered member has answered, the command names the newest reported round and asks. A longer `--round-interval` had the same mistake, and asks too.

**Cost.** These commands also ask in a new network some of whose members have not started. `--yes` answers the question.

**Test.** `TestUpdatesAfterARestoreOfAllVotersNeedAConfirmation` fails without the fix.
