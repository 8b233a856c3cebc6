Superseded by [address-proofs](address-proofs.md) for firewalls and address changes.

# NAT traversal

Most members are behind NAT, and a client must reach them when only ordinary members are left.

## The first design, and why it was replaced

It used libp2p's circuit relay v2 and DCUtR, and relays carried only the hole punch. Trials in home-like networks showed:

- A client could not reach a member behind symmetric NAT. In DCUtR that member must dial back, and clients do not listen.
  No dialer behind NAT could reach it at all, and in `holdout/symmetric-nat` a member never accepted an obtainable round.
- libp2p's certificates start an hour before the local time, so a clock 2 h off failed every handshake.

| Option | Outcome |
|---|---|
| Sessions on relay v2 circuits, and clients that listen | Not built. A session would be TLS and yamux inside two streams, without the QUIC statistics that probes and liveness read. The relay bounds a circuit's bytes and time, not its rate, so it ends a long read. The exchange takes an estimated 13 one-way trips through the relay. |
| QUIC packets in the relay's own QUIC sessions | Not built. A packet of 1,200 bytes does not fit in a datagram of such a packet, and a stream adds a second congestion controller. |
| **Packets forwarded on the UDP socket, as in TURN** | Kept. The session is ordinary QUIC. A direct path costs one trip through the relay, and the dialer is always the QUIC client. |

A relay keeps no state about dialers: each packet carries a token with the dialer's address and a MAC. The header has 31 bytes,
because an MTU of 1,280 over IPv6 leaves 32 above QUIC's minimum. Requests are not authenticated, so they have their own queue.

In namespaces without delay, at a host load of 50 to 70 on 32 cores, `fetch` of 1 MB from a member behind symmetric NAT with an MTU of 1,280
took 0.46 to 0.49 s from a public client and 1.0 to 2.0 s through a relay (three runs).

`ci/links` broke promise 3 on processes, which looked like the symmetric NAT fault. It failed the same way after the redesign:
the lab had stopped passing nodes' addresses to its clients, so they knew no relay.

## Relays and dissemination

Simulated `home-links`: 256 members, 4 rounds, scale 4, `sha256`, live rounds over QUIC, one run per seed. The two groups are from different commits.
The p99 is 11 to 47 s in every row, and each has violations. ADSL members, whose rates are mismeasured at this scale, set that tail.

| Policy | p50 (s), seeds 1 and 2 | Within 1.5 floors + 0.2 s |
|---|---|---|
| No relayed sessions | 0.892 | 60% |
| A relay after every failed hole punch | 0.985 | 36% |
| The same, but the overlay prefers other sources | 1.126 | 4% |
| No relayed sessions, second group | 0.917, 0.898 | 51%, 56% |
| The overlay and discovery dial direct-only, and link probes skip relayed peers | 0.947, 0.921 | 43%, 51% |
| **The same, and a relayed peer is no live source** | 0.910, 0.917 | 53%, 52% |

The third row was a wrong guess; its cause was not traced. In the kept row, seed 2's maximum rose from 19 to 50 s and its violations from 5 to 15.
Members choose relays without regard to their uplinks, which may be the reason.

## Address changes

A hello reports the address once. After a change, QUIC moves only the sessions that this node dialed to public peers, and the dead ones
kept voting for the old address. The node now polls up to four peers every 10 s. After a change it queries every session with a full packet and
closes the silent ones, which also catches a lower MTU. In four runs, the new address was advertised after 7 to 8 s (interface) and
11 to 15 s (router). The first design advertised no address behind symmetric NAT; now it does, so that members behind one router recognize each other.

A dial-back from a new port detects a firewall in front of a public address (22 s in one run). AutoNAT would need identify and a second host.

## Other decisions

- **Private addresses.** A rule that allowed those in an interface's subnet was dropped: cloud hosts have private subnets too, and most homes use the same one.
- **MTU.** Packets start at 1,200 bytes, and quic-go's discovery is on again. `transport.md` has its cost per connection. quic-go does not detect
  an MTU that falls without an address change; the session then ends by a timeout. The simulator still models 1,280 bytes and no probes.
- **Clocks.** Certificates are valid from 1900 to 9999, and a reservation lasts as long as its session. With a build whose `time.Now` was shifted, a
  member at 1970, one 2 h ahead and their relay 2 h behind accepted rounds and served a client at 1970, before and after the correction.
- **Two nodes with one identity.** A restarted process cannot be told from a second one, but only a live process receives the close code. Both learn
  after two replacements, and peers then prefer the older. The younger does not stop itself, because one false report would then stop any node.
  In a large network it keeps the peers that the older has no session with, and both still sign records.
- **Port mapping** is off by default because it reconfigures the user's router. It avoids relays behind a symmetric home router. Nothing confirms that a
  mapping works, so a node with one keeps its relays. libp2p 0.52's NAT-PMP never found the gateway on Linux, and advertised the port that it asked for.
  The transport uses `go-nat-pmp` directly, and libp2p only for UPnP, which has no test.
- The machine closes idle connections, which would end a reservation. `PeerPinned` exempts them at both ends.

## Tests

Routers are namespaces with nftables `masquerade` (`fully-random` for symmetric NAT), or the link emulator, which needs no privileges
and adds delay. No real router was tried.
