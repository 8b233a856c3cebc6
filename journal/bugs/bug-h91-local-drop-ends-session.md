# H91: one packet dropped by the host's own firewall ended a session

**Found by** a model tester on real processes, by accident: a loss rule in nftables' output hook made a node with 8 peers report `no_peers`.

**Trigger.** `sendmsg` fails with `EPERM`, as with a rate limit in the output chain, or with `ENOBUFS`.

**Cause.** quic-go closes a connection after any failed write other than that of an oversized packet.

**Fix.** The socket treats those two errors as a lost packet. With 20% dropped in each direction, the node now keeps 8 or 9 peers, where it had 0 to 2 (one run each, 9 nodes in namespaces).

**Cost.** A dial that the host's firewall always blocks now ends by its timeout, and not at once.
