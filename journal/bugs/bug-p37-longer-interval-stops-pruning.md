# P37: a longer round interval stopped pruning

**Found by** a model tester, on real processes, without any fault. 81e0f60 has it too. After the interval was shortened and restored within a second, nodes pruned nothing. Disks of three times the printed size filled, and acknowledgements stopped.

**Cause.** A round is pruned once both its release time and its number have left the window. The window kept an earlier configuration's length in rounds until that many rounds had followed, however few rounds that configuration had, and however long the new ones took.

**Fix.** `GetWindowRounds` adds up each configuration's rounds at its own interval. The release time still protects every round if an update arrives late. Checkpoints keep the old bound (`GetMaxWindowRounds`) for their gaps, because voters of 81e0f60 compute it too.
The token table is rewritten by the current configuration's window, since that is how long a new round stays.

**Cost.** After a longer interval, nodes and clients of 81e0f60 expect the old window, and take the rounds that upgraded nodes have pruned for unavailable.

**Test.** `TestWindowKeepsItsDurationAcrossIntervals` had asserted the old length, and fails without the fix.

**Upgrade order.** A model tester confirmed that cost for an interval that was lengthened before the upgrade: `list` of 81e0f60 fails with "round is lost", and its `audit` reports lost rounds. Such a network must upgrade its clients first. Those clients compute the window from the signed updates alone, so nodes could satisfy them only by keeping the rounds that fill the disks.

The false report itself comes from the released client, which the repository's tests do not have. `TestNodesKeepTheWindowThatEarlierClientsExpect` shows its cause, the difference between the two windows, and is expected to fail.

**Closed** by the [committed floor](../decisions/retention-floor.md), which replaces the rules and tests above. `TestChangeOfTheIntervalKeepsTheDurationOfTheWindow` covers it.
