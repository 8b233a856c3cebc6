# H67: a second registry key rotation refused the first committee

**Found by** a model tester, on real processes. After one rotation and much growth, the next rotation from the same directory called the first committee unproven. No data was lost.

**Cause.** `committees.txt` never has the first committee, because the registry carries it. A rotation signs it again under another hash, after which nothing proved the old one.

**Fix.** A committee counts as genuine if an update of a replaced registry key lists it. That also helps existing directories. The current key's updates prove nothing, because the rotation may be meant for its thief.

**Test.** `TestCommitteeThatAnEarlierRotationListedStaysGenuine` fails without the fix, and the tester's case passes with it.

**Superseded** by [committee ranges](../decisions/committee-ranges.md).
