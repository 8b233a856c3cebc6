# W141: a node called itself complete after three unanswered requests for seals

**Found by** the lead's reading of the decision record, and shown in the simulator by a model tester.

**Trigger.** A new node backfills old rounds. The three peers that it asks for their seals are silent or lack them.

**Cause.** Peers send no denial, and a seal may not exist, so silence ended the count. But silence proves nothing, and a checkpoint does: it counts only sealed rounds.

**Fix.** The seal of a round that the node's checkpoint counts stays missing until it is stored. The next request follows within 16 intervals, and makes a publisher seal the round again if no copy is left.

**Limit.** For any other round, and at a node without a checkpoint, three unanswered requests still end the count. The node keeps asking.
