# P718: some addresses were not advertised or not dialed

**Found by** a model tester on real processes, as three separate faults of `internal/net/transport`.

| Fault | Cause | Fix |
|---|---|---|
| A member whose VPN address was its fourth interface address did not advertise it, and reported `healthy`. | A record took the first three. | The private address with the most sessions replaces the third. Its count is a peak, so an outage changes no record. |
| With silent name servers, a dial to a node with a name and an IP address failed. | libp2p resolves all names before it dials anything. | IP addresses are dialed at once, and each name's addresses join that dial when they arrive. |
| Nodes with one port on two addresses of a host could not connect. | libp2p borrows only a wildcard socket, and then takes that port on every local address for its own. | A socket that is bound to one address reports port 0 to libp2p. |

**Rejected.** Ranking all addresses by their sessions would let three temporary IPv6 addresses displace a public IPv4 address. A higher limit only moves the fault, and a record has room for six direct addresses.

**Cost.** Such a member's first record after a start lacks the VPN address until it has dialed a peer, and for up to 10 s more. Names of the form `/dnsaddr` that lead to further names are no longer followed; the manual has never offered them.

**Tests.** `TestFourthInterfaceAddressIsAdvertised`, `TestSelectedAddressesOutlastTheirSessions`, `TestSilentNameServerBlocksNoDialOfALiteralAddress` and `TestNodesWithOnePortOnTwoAddressesOfAHostConnect` fail without their fixes. The first used to call a helper without any peer, and now runs two transports.
