# W705: dead members counted as live

A model tester found this in a run with 2,100 members, and another reproduced it with 148. `audit` passed with a lost quorum, `--reseat` seated dead members, and `--replace-committee` refused because the lost members had "answered".

**Cause.** A repeated check forgot a failed dial, but then waited for a jitter of up to 20 s, which spreads the members' redials to a restarted node. The check timed out before the dial. If that happened between two retries, `askPeer` returned the timeout without looking at the connection, and its callers took every error but a failed dial for a member that is up.

**Fix.** `askPeer` classifies every failure by the connection, so a member without one never counts as up. A check that repeats a dial gets it at once (`PeerTable.AllowDial`), also on a node, so a member is called down only after an attempt. Clients, which have no record, have no jitter after a closed connection either.

**Cost.** A repeated check now dials each dead member again, within the same timeout. An audit of thousands of dead members still takes minutes.

**Test.** `TestRepeatedChecksCountOnlyLiveMembersWithSlowUplinks`. Its first version passed without the fix, because in virtual time a timeout of 10 s ended exactly at a retry.
