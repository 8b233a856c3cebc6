# W420: a node that waited for admission reported running members as down

**Trigger.** 110 unregistered nodes start in a network of 10 members. 23 of them logged `members_down`, and 32 that too few voters were up, while every member ran. No registered node logged either. Real processes, `scripts/grow-network.py --members 120`.

**Cause.** A member accepts 64 connections of unregistered nodes, or 24 under load, and the spot checks count a refused dial as a member that is down. The refusals were inferred from those limits, and not counted.

**Fix.** A node outside the registry derives no problem from its spot checks. Nor does its `/v1/coverage` count a failed dial. Test: `TestUnregisteredNodeReportsNoMemberAsDown`.
