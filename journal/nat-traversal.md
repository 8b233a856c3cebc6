# NAT traversal

Most members are behind NAT, and a client must reach them when only ordinary members are left.

## What we use of libp2p

Circuit relay v2 and DCUtR are libp2p's. AutoNAT and AutoRelay are not used: they need identify and a second host
for dial-backs, and they open connections that the machine does not know. The hello already tells a node its public
address, so a node is behind NAT if that address is not on an interface. This misses a public address behind a
firewall; `status` then reports that no peer has connected.

Relays carry no sessions. That would reach members behind symmetric NAT, but a relay on a home link would upload
other members' columns outside its upload scheduler. Those members still dial out, and a reader has other custodians.

## Mismatches found in the sources and tests

- The hole punching service polls for a public address with a delay that grows to 5 s, and refuses requests until
  then. A client lives for less than that, so the address list is never empty.
- In DCUtR one side sends filler packets while the other dials, and roles change only at the third attempt, after
  10 s. Here both sides dial. That opens the same mappings, and the session handshake removes a duplicate. It also
  lets a member behind symmetric NAT reach a public dialer at the first attempt.
- DCUtR sends packets to any address that the peer names. A filter allows four public ones.
- The machine closes connections that are idle for a minute, which would end a reservation and change the record
  each time. `PeerPinned` exempts them at both ends.
- libp2p 0.52's NAT-PMP never finds the gateway on Linux: go-netroute 0.4 rejects the route query for 0.0.0.0
  ("destination IP must be specified"). It also advertises the port that it asked for, not the granted one. The
  transport uses `go-nat-pmp` directly, and libp2p only for UPnP, which has no test.
- Nothing confirms that a mapping works, so a node with one keeps its relays.

Port mapping is off by default because it reconfigures the user's router. It gains reachability behind symmetric NAT.

## Tests

Routers are namespaces with nftables `masquerade` (`fully-random` for symmetric NAT) that drop unsolicited input.
`TestHolePunching` covers four pairs of member and dialer. `TestMembersBehindNAT` runs the product binary: five members,
each behind its own router, connect to each other and accept a round, and a client behind a sixth router fetches 1 MB from them
after the publisher and the full-custody node have stopped. This kernel has no `netem`, so all of it ran without
propagation delay, and no real router was tried.
