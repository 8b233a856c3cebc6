# W50: reseating a healthy committee did nothing

**Found by** a model tester, who followed "Roll out in waves". With all members up, `registry committee --reseat` exited 0 and signed nothing. Members that were added later got seats before they had started.

**Cause.** The command compared only the voters. The default committee and a list can have the same voters, but only a list is reseated by later changes.

**Fix.** Reseating the default committee always signs a list.

**Test.** `TestReseatingAHealthyCommitteeKeepsUnstartedMembersOut` fails without the fix.
