# P721: first nodes lacked bootstrap nodes, and undialable entries were accepted

**Found by** a model that followed the manual as a new user. First nodes that were moved to other hosts found no peer, and `network add-bootstrap` accepted `0.0.0.0:7594` and the node ID of an unregistered node.

**Cause.** `init` copies a network file without bootstrap nodes, to which the node falls back, and nothing refreshed that copy. `add-bootstrap` checked only the syntax of an address, and only registered node IDs.

**Fix.** `add-bootstrap` and `network update --add-bootstrap` refuse an unspecified, multicast or broadcast address, port 0, and a key that is no point of the Ed25519 group, as the node IDs of `init` never are. A node that starts with the completed file refreshes its copy.
A directory that is moved before its first start has no address anywhere, so `no_peers` names the missing list and the file to copy. Refusing that start was rejected, because a bootstrap node works without the list.

**Tests.** `TestBootstrapNodeThatNobodyCanDialIsRefused` and `TestFirstNodeCopiesTheBootstrapNodesAtItsStart`.
