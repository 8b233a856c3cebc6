# W71: a conflicting registry key rotation banned honest members, and went unreported

**Found by** a model tester, on real processes. No node reported `configuration_conflict` in 80 s.

**Cause.** The nodes with the rotation verified the other side's checkpoint proof with the new registry key, and banned all of its members within 100 ms. A conflict counts only connected members. Conflicting publisher keys or limits can fail a header or a record in the same way.

**Fix.** A node that has an update defers the ban of a member whose signed item fails verification, and downloads that member's updates. It cancels the ban only if they are validly signed and conflict with its own. That lasts until 30 s after the connection closes.
In the tester's case, all ten nodes now report the conflict, and none bans another.

**Review.** The first fix excused a member whose summary named another hash or a later version. A review rejected it: any member could have avoided these bans with one false field, and an item that arrived before the first summary still caused one.
Remembering the claims of banned members was rejected too, because the bans would outlast the repair by up to an hour.

**Cost.** In a network with an update, such a ban comes one exchange later, or 30 s later if the member withholds its updates. The item is rejected at once. Wrong chunks, receipts, votes and attestations, and anything from a non-member, still cause an immediate ban.

**Limits.** A member that has a really signed conflicting update cannot be told from an honest one, so it avoids these bans. An honest one that cannot deliver its updates within 30 s is banned as before.

**Tests.** `TestFailedVerificationBansNoMemberWithAConflictingUpdate` fails without the fix. `TestFalseClaimOfAConflictPreventsNoBan` and `TestNodeWithoutUpdatesBansAtOnce` show that bad data is still banned.
