# S7: lossy clients lowered a member's measured uplink

A model that reviewed the design found it. Three clients offered the datagram path, pinged, and dropped half of the replies. The member's estimate fell from 1,000 to under 2 Mbit/s.

**Cause.** All sessions shared one `datagram.Endpoint`, which takes losses at any three peers for a fault of the node's own uplink. Its queue delay, flood detector and shared window were open to clients in the same way.

**Fix.** Inbound peers that are not known as members get a second endpoint, whose link samples are dropped. Refusing them datagrams would be simpler, but a member that connects before it is registered would then stay on the slower stream for its whole session. Three members can still report false losses, which belongs to S19.

**Cost.** Sessions that began before the peer was known as a member contribute nothing to the estimates.

**Test.** `TestOnlyLossesToMembersCountAgainstTheUplink` runs the same losses with members and with clients. Before the fix, the clients caused two samples.
