# P718: Some addresses are not advertised or not dialed

Open. A model tester found it on real processes, as three separate faults.

A member whose VPN address is its fourth interface address does not advertise it, so clients of a private network cannot reach it. If the name servers are silent, a dial to a node with both a name and an IP address fails. Nodes on one host with different IP addresses and the same port cannot connect.

## Cause

All three are in `internal/net/transport`. `listSocketAddresses` keeps the first three addresses. `runDial` gives names and IP addresses to one libp2p dial, which resolves all names first. The endpoint reports the wildcard address to libp2p, which then takes every local address with that port for its own.

## Tests

`TestFourthInterfaceAddressIsAdvertised`, `TestSilentNameServerBlocksNoDialOfALiteralAddress` and `TestNodesWithOnePortOnTwoAddressesOfAHostConnect` are expected to fail. The first and the last are skipped without network namespaces.
