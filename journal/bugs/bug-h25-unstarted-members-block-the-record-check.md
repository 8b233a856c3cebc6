# H25: custody stayed provisional if half of the members never started

**Found by** a model that read the documents, which named it as a limit.

**Cause.** The record check needed most of a sample of all registered members.

**Fix.** The sample leaves out members without a record, once there is evidence that the directory is complete: the node knows a header, no peer has further records, and it has the records of a quorum of a committee that has run.
That is the registry's list or, for the default committee, the one in its newest proof. Wiped nodes that reach only each other have no header, so they still confirm nothing. After the first 8 s the check also dials members behind relays, which it used to skip.

Drawing the sample from the acting committee was the alternative. It was not built, because each voter would then get about 350 handshakes at a cold start of 6,000 members.

**What remains.** Before a network's first round, members that never started still count.

**Test.** `TestRecordIsConfirmedAlthoughMostMembersNeverStarted`.
