# H90: no receipts while the publishers had no term

**Found by** a model tester, by reading, and shown in the simulator. It was never released.

**Trigger.** A member has missed a round without a certificate. More than half of the voters are up, but too few for an election. The round stayed `pending` in two cases, which promise 1 calls a failure:

- The last leader is down and a standby is up. Members asked only the last leader.
- The publisher has restarted, and the registry has added members that never started. Without a term, it collected only from the registry's committee.

**Fix.** Every second request for a publisher goes to any of them. A publisher collects from the committees that members trust, which deletes its own notion of the committee.
