# H241: forwarders could reduce the durability of every round

Found by reading, and shown in the simulator with 100 members.

**Trigger.** The forwarders of most holders pass on one copy every 450 ms. Full-custody nodes are preferred as forwarders, and any member can offer full custody. The distribution then reaches its deadline without a majority, and the round is acknowledged with reduced durability. The flag is true, but promise 6 holds wherever ordinary members cover the columns. Release 0.5.0 had no forwarders.

**Cause.** The publisher sent the copies itself only after 500 ms without any confirmation.

**Fix.** Forwarders also have a deadline: a third of the distribution's, or the time that the publisher's own pushes take if that is longer. A fixed 500 ms was rejected by reasoning, because the publisher of a large network would then send every missing copy whenever honest forwarders are slow.

**What remains.** Such forwarders delay the certificate and the proof by a third of an interval each, and the publisher then uploads every copy. It does not remember them for later rounds.

**Test.** `TestForwardersThatPassOnOneCopyAtATimeReduceNoDurability` failed before the fix. With 80 members it passed without the fix, since the slow copies alone were a majority in time.
