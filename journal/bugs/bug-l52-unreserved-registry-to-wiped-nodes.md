# L52: wiped bootstrap nodes take an unreserved registry

**Trigger.** One directory confirms a change. Another has two offline changes, and sends them while the bootstrap nodes are wiped and have not met a member yet. The higher version would then replace the confirmed one. On real processes, H95 hid this: the send timed out once, and only its repetition would have arrived.

**Cause.** Without a registry no voter can be found, so the command skipped the reservation. A directory from before the first launch also printed "The network accepted" for a change that only one wiped node had.

**Fix.** Registry commands refuse, and `network update` asks. Without a known launch, the message says that no voter has confirmed the registry. Test: `TestNodesWithoutARegistryTakeAnUnconfirmedOneOnlyAfterAConfirmation`.
