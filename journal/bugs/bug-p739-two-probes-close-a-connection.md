# P739: two fast nodes that measured each other lost their connection

**Found by** a simulated test of sealing, after a change of the records had shifted its timing. It was not shown on real processes.

**Trigger.** A node with few peers and a fast link sends its largest burst to one peer, which asks for its own largest burst meanwhile. In a network of two, the connection closed four times in 17 s.

**Cause.** A burst has up to 3.6 MB and bypasses the scheduler. Two of them exceed the backlog of 4 MiB at which the transport closes a connection.

**Fix.** While its own burst to a peer is unreported, a node answers that peer with only as many segments as keep both below 3.75 MiB.

**Cost.** That measurement of the peer has fewer segments.

**What failed.** Declining the whole request also kept the connection, but moved a later probe series into the interval in which `TestBackfillSlowsWhileTheRoutersQueueGrows` counts drops. That test counts a probe's drops as the backfill's, so other changes of timing can fail it too.

**Test.** `TestTwoFastNodesThatMeasureEachOtherStayConnected`.
