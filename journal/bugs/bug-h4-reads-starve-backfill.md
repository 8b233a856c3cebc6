# H4 and P18: one fetch priority starved the others

A model tester of the clients found H4. While two clients read 1 MB inputs from a restarted member on 25 Mbit/s, its missed rounds stayed `unavailable`, and a read of 1.1 MB never finished. P18, which a model listed from this journal, has the same cause: repairs of unobtainable variants delayed background backfill.

**Cause.** `Engine.runPass` served the priorities strictly, and small reads have the highest. The queries of the round in progress also waited behind all queued small reads.

**Fix.** Each request credits every waiting lower priority with a share of its bytes (`fetch/share.go`). Recent custody and recent samples each get as much as reads do, and give a 32nd to each priority below them. Every other share is an eighth. A request on credit is charged to the window and pacer of the priority that it replaces, so the total rate is unchanged. A round in progress still pauses the lower priorities, and its own queries overtake queued reads.

I rejected a new priority for small reads below custody. A paused or paced priority blocks all below it, so those reads would have waited for every round.

**Cost.** By these shares, small reads get at least 29% of the engine's requested bytes while every other priority has a backlog, and due custody at least 86% of what reads leave.

**Tests.** All eight cases of `TestEveryPriorityGetsAShareOfASaturatedDownlink`, and `TestRoundInProgressOvertakesQueuedReads`, failed before the fix. The tester's script passes.

`bug-p18-unobtainable-variants.md` has the rest of P18.
