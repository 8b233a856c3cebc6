# H520: the removal of a member could crash its peers

`colonnade-lab sweep` found this with seed 986493. No release had the postponed samples. No data was lost.

**Trigger.** A member has reserved a sample at a peer, a new registry removes that peer, and a repair then postpones the sample.

**Cause.** `DirectoryChanged` set `core.Peer.Record` to nil. `postponeSamples` had retained the peer from an earlier event, and read its record.
Trees, hedges, link probes and the collection of attestations retain peers too, and each depended on its own nil check or on the order of components.

**Fix.** `Peer.Record` never becomes nil again. The peer keeps its last record, and package `keepalive` closes the connection, so a removal takes the path of any other disconnect.
The removed node may reconnect, as a client. A check in `postponeSamples` alone was rejected, because it leaves the mistake possible wherever a peer is retained.

**Tests.** `TestSourcesMayLeaveTheDirectoryDuringARepair` panicked before the fix. `TestRemovedMemberKeepsItsRecordUntilItReconnects` checks the rule.
