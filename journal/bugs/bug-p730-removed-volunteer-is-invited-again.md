# P730: a removed volunteer got a new code from the repeated sheet

**Found by** a model that tested the operator's tools.

**Cause.** `registry invite` knew of a join only from a present membership, or from the ledger, which forgets a used code once it has expired.

**Fix.** Every person in the roster's members counts as joined, and the roster keeps an invitation that a registry has shown as used.

**Cost.** A volunteer whose admission was interrupted, and whose code then expired, needs `--again`.

**Test.** `TestRemovedVolunteerIsNotInvitedAgainAfterTheLedgerHasForgottenTheCode`.
