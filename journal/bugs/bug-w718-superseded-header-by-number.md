# W718: a superseded header was sampled by number

A model tester showed this on real processes. A client that reached only the minority side of a partition took that side's header for the round, after the majority had replaced it. `sample --round` exited with 0.

**Cause.** A read by number selects among the headers that the answering nodes have, and needed no evidence that those were current.

**Fix.** A sample by number, or of the newest round, needs a checkpoint that has decided the number, or else the evidence of `Reader.ConfirmCheckpoint`, as [the end of a list](bug-w707-stale-nodes-end-a-list.md) does. A header of an earlier term than that checkpoint's is selected again below the checkpoint's round.

**Cost.** Such a sample also reads a checkpoint. While neither the leader nor half of the voters answer, an undecided round cannot be sampled.

**A node's own API** still answers a number with the only header that it has. It gets the same messages if the other side is dead, and promise 3 then requires the column, which is the subject of [P32](bug-p32-shared-round-refused-by-number.md). The reply names the header, and its verdict is never `accepted`.

**Test.** `TestClientOnTheMinoritySideConfirmsNoSupersededHeader` fails without the fix. `TestIsolatedMemberServesNoSupersededRoundByNumber` is the expected failure for a node's own answer.
