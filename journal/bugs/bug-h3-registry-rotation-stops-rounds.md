# H3: a registry key rotation stopped all rounds

**Found by** a model tester, on real processes, in two cases. The command exited 0 in both.

| Case | Cause | Fix |
|---|---|---|
| Nine voters are up, and six registered members have not started. | A term can name only a committee of the current key. The acting committee had the old key's signature, and the registry's had no quorum. | The new key signs the acting seats if they have the higher election margin. |
| The network has no round yet. | The new registry lacked the first committee, without whose consent no chain starts. | The new key signs that committee again. |

**The same mistake elsewhere.** Every update ends the term, and an election needs three fifths of the voters where a running term needs half. So even `--max-blobs` could stop a working network. The command now polls the voters first, and asks for confirmation if they cannot elect. It does not refuse outright, because a moved bootstrap node or a leaked key may need an update during an outage.

**Cost.** After the first case the registry has a committee list, so later registry changes reseat it. A refusal takes 10 s, in which slow voters may still answer.

**Tests.** `TestRegistryKeyRotationKeepsTheActingCommittee`, `TestNewRegistryKeySignsTheFirstCommitteeAgain` and `TestUpdateThatNoElectionCanFollowIsRefused` fail without the fix.
