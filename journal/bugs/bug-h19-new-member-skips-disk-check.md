# H19: a new member's `group_count` bypassed the disk check

**Found by** a model tester, on real processes. A member first started with `--group-count 128` on a disk of 40 MB, while the history needed 85 MB. It advertised 128 columns, filled its disk and stopped accepting rounds.

**Cause.** The configured count was checked at the start, against an empty store, so any count fitted.

**Fix.** A node without a record applies a configured rise only once a member has answered, like a rise through the API. The first summary on a connection carries the sender's newest round, and the check uses the highest such claim. So the node's first record has the configured count if that fits.

Rounds without a stored header count as full, so the check may refuse too much. A refused count is therefore checked again every 25 intervals, against the node's own headers. That also ends the effect of a claim that is too high.

Waiting until the headers have caught up was rejected on paper. Every full-custody node would first advertise 8 columns, also at the launch of a network.

**Limit.** If all of the first peers run an earlier release or know no round, the check passes as before.

**Test.** `TestNewMembersConfiguredCountMustFitTheNetworksRounds` fails without the fix.
