# P7: an uplink estimate far too low after a partial partition

**Found by** a model, from this journal: the fix in [outages-and-pacing.md](../decisions/outages-and-pacing.md) covers only a node that loses all its peers.

I simulated an unmeasured full-custody node on 125 Mbit/s that is cut off for 8 s together with 1, 3 or 8 of its 24 members, in eight seeds each. It assumes 25 Mbit/s at first.

**Causes.** When the partition ends, the returning peers report all its losses at once, which looked like a full uplink in all 24 runs. During the partition, a probe can also choose only peers on the other side, and their silence looked like a blocked uplink because others were heard.

**Fix.** A connection's losses are ignored if the first is over 4 s old and the node's round trips show no queue. The second condition keeps the evidence of a real queue, which the earlier attempt had discarded. If no peer of a probe answers, the node pings the member that it heard last, and a pong that meets no queue clears the uplink.

| Version | Runs of 24 below 15 Mbit/s | Lowest estimate |
|---|---|---|
| Before | 9 | 4 Mbit/s |
| Ignore a connection's outage | 3 | 4 Mbit/s |
| **Also ping a member that is heard** | 0 | 17 Mbit/s |

**Not covered.** The losses of a partition of under 4 s still count, as those of a total outage of that length do. In the runs before the fix, probes had raised the estimate above 15 Mbit/s again within about 6 s.

**Tests.** `TestPartialPartitionDoesNotMakeAnUnmeasuredUplinkCongested` fails without the first change, and `TestProbeOfPeersThatAreCutOffDoesNotLowerAnUnmeasuredUplink` without the second.
