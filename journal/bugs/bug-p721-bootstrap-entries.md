# P721: first nodes lack bootstrap nodes, and undialable entries are accepted

**Found by** a model that followed the manual as a new user. First nodes that were moved to other hosts found no peer, and `network add-bootstrap` accepted `0.0.0.0:7594` and the node ID of an unregistered node.

**Cause.** `init` copies a network file without bootstrap nodes, to which the node falls back. `add-bootstrap` checks only the syntax of an address, and only registered node IDs.

**Open.** No fix was tried.

**Test.** `TestBootstrapNodeThatNobodyCanDialIsRefused` is expected to fail. It covers the address.
