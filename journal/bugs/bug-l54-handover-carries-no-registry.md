# L54: a handover carries no registry

**Trigger.** The outgoing committee confirms a registry, and hands over before the publisher has passed that registry to the new committee. A second copy of the operator's directory then reaches no node that has it: no bootstrap node, and no voter of the new committee. Its change replaces the confirmed one. The author of the reservations found this by reasoning. No run has produced it, because the nodes pass a registry on within milliseconds.

**Cause.** A voter learns its committee from the publisher's claim, and the election says nothing about registries.

**Partial fix.** A registry command refuses if the acting committee has a higher version than every registry that it can download. That covers the registry which seated the committee, but neither a later one nor the registry that a key rotation signs again.

**Not built.** Grants could carry the voter's registry head, and a new committee could wait for the highest. But one outgoing voter could then stop every handover with the head of an abandoned reservation, whose registry nobody has. The publisher must first download the registry, and ignore a voter that does not supply it.

**Test.** `TestHandoverHidesNoConfirmedRegistryFromACommand` checks the partial fix, and has the expected failure. It constructs the replies, and runs no handover.

**Closed** by [handover](../decisions/handover.md). `TestHandoverWaitsUntilTheNewCommitteeStoresTheConfirmedRegistry` runs a real handover in the simulator, and replaces the expected failure.
