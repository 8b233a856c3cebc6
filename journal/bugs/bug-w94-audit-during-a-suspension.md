# W94: `audit` blamed the members for a suspension

**Found by** a model on real processes. During a key rotation, `audit` ended with "too few members are up for committing", although all were up.

**Cause.** A suspension is reported as a lost risk of committing, and the command had one message for every lost risk.

**Fix.** If the quorum is not lost, the message names the suspension.

**Test.** `TestAuditBlamesNoMemberForASuspension` fails without the fix.
