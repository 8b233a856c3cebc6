# S52: A voter that missed a recovery kept the ages of reused numbers

Found by a model tester, by reading, and shown in the simulator as false marks of one voter. It was not released. An early floor needed a quorum of such voters, as after a restore of most voters from backups that precede the recovery.

| Trigger | Cause | Fix |
|---|---|---|
| A base gives up rounds, the chain uses their numbers again, and a second base keeps those. The voter misses both. | It cut its ages only at the last base. | `Base.PreviousVersion` shows a missed base, which deletes all of the voter's own ages. |
| A launch gives up rounds. The voter returns before the new chain has a mark. | Empty marks were taken for an upgrade, where the voter keeps its ages up to the checkpoint's round. | Only a checkpoint without a floor counts as that. A voter also reports no marks until it has a proof from after the launch. |

In both cases the committed marks replace the deleted ages, which delays expiry by at most 1/64 of a window.
Tests: `TestVoterThatMissedTwoBasesKeepsNoAgeOfAReusedNumber` and `TestVoterThatMissedARecentLaunchKeepsNoAgeOfAReusedNumber`.
