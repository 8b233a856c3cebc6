// Package transport connects a protocol machine to its peers, with libp2p over QUIC.
//
// The driver passes network actions to Perform and takes events from NextEvent:
//
//	case <-network.Ready():
//		if event := network.NextEvent(); event != nil {
//			// Give event to the machine, and its actions to network.Perform.
//		}
//
// A session is one QUIC connection with one bidirectional stream of wire frames, and
// between two nodes also a connection of package datagram, for the messages of live rounds.
// A peer has at most one session. Perform addresses the session that NextEvent
// reported last, so a message meant for a session that has ended never reaches
// its successor.
//
// # Sessions
//
//  1. The QUIC client opens the stream with the protocol ID /colonnade/NETWORK_ID/3, in hex without 0x.
//  2. Each side sends a hello. Its flags are 1 unless the sender is a client, 2 if it offers datagrams, and 4 if
//     another process is known to have its identity. Different parameters digests end the handshake.
//  3. The lower node ID sends the byte 1, or closes the connection if it has a session under 5 s old with the same process. So
//     simultaneous dials end with one session, and a restarted peer replaces its old one.
//  4. Both send wire frames.
//
// A frame of type 0, shorter than 18 bytes and never two in a row, pads a packet so that a restarted peer answers with
// a stateless reset. A node that listens uses QUIC connection IDs of 5 bytes. QUIC packets have at most 1,200 bytes of
// UDP payload, which passes an MTU of 1,280, and datagrams grow toward 1,452 while the path allows.
//
// These limits apply besides those of Limits:
//
//   - Beyond 256 unfinished inbound handshakes, or 64 from one public address, further ones are refused. From 32 on, a
//     peer must first prove its address.
//   - A peer may have 8 connections, with 32 streams on each. A connection must become a session within 10 s.
//   - A dial fails after 15 s, or after 5 s without an answer (8 s at a client).
//   - A session ends after 45 s of silence, after one write has blocked for 60 s, after only small packets have passed
//     for 25 s, or with 4 MiB of unsent or unacknowledged messages on one path.
//   - A peer waits while 256 KiB of its messages are unhandled, or 512 KiB of its datagrams (4 MiB for a member).
//
// # NAT traversal
//
// A dialer contacts the member through its relays, and both then send to each other, which opens their NATs. That
// gives a direct path if one side is public, or if both NATs keep one port for all destinations, as most home routers
// do. Otherwise, as with the symmetric NAT of many mobile carriers, a relay forwards the encrypted packets after about
// a second. A relay spends at most a quarter of its uplink on sessions and a 32nd on requests, shared equally among
// the dialers' addresses. A relayed session has no datagrams, and ends within 15 s if its relay fails. Nodes open one
// for a read or a vote, but not for a new round's chunks.
//
// A call is one request and one reply on a further stream, with the protocol ID /colonnade/NAME/1.
//
//   - address: Replies with the caller's address and the request.
//   - relay-offer: Replaces the caller's offer: 1 if that is reliable or else 0 (1), and up to 8 public addresses at
//     which the caller relays. Without an address, the caller is no relay.
//   - reserve: Becomes the caller's NAT relay for this session.
//   - dial-back: Takes a nonce (8) and a public address, and sends the nonce there as a punch from a new port. Only a
//     member may name another IP address than its own.
//   - delegate: Passes the same request to another peer's dial-back, and replies with that peer's address.
//   - duplicate: Learns the address of another process with its identity.
//
// A relay packet is a UDP payload of a kind (1 byte, below in hex), a token (30) and a body. The token is a
// reservation ID (4), the dialer's address and the relay's MAC (8), or zeros in a request or punch. The dialer sends a
// request (20: a nonce and the member's node ID) to the relay, which sends an offer (21: the nonce) to the member. The
// answer (22: the nonce) returns through the relay, which appends the member's address. Both ends then send each other
// punches (23: the nonce). If none passes, their QUIC packets go through the relay as kind 24.
//
// # Proof of an address
//
// A node's candidates for a public address are those in announce_addresses (names are resolved every 30 s), those of
// its interfaces, the one that its peers see, that IP address with the port of listen_address, and a port mapping.
// Every 10 s it has a peer's peer send a test packet to each candidate, from a port that the node has never contacted.
//
//   - If one arrives from a host that the node has not contacted for 10 minutes, the address is proven for 10 minutes.
//     The node relays for others, and gives up its own relays.
//   - If they arrive, but the network is so small that the node has contacted every sender, the address is open. The
//     node relays for others, and keeps its own relays.
//   - If none arrives in two checks, or only those of contacted hosts do, the address is blocked, and the node uses
//     relays.
//
// A configured or interface address counts as open during its first two checks, unless peers see another IP address.
// Members prefer relays whose address is proven, configured, on an interface or in the network file. IPv4 and IPv6 are
// tested separately, and reachability describes IPv4 if the node has it. A proof for IPv4 expires even if the node has
// only IPv6 sessions.
//
// A node behind NAT also advertises its LAN address, with or without announce_addresses, so that two nodes behind one
// router connect directly. It asks a few peers for its address every 10 s. If the IP address or the port has changed,
// it ends the sessions that no longer answer, and is reachable again within a minute.
//
// # Private addresses
//
// Hosting providers treat packets to private addresses as scanning, so a node dials one only in these cases:
//
//   - The network file lists it, or both nodes have the same public address.
//   - The network is private: its file lists a private bootstrap address or none, or the dialer has met a member over
//     one. In this case the peer must also have no relay, and one of the two nodes must lack a public address.
//
// # Tests
//
// The NAT tests use network namespaces, and are skipped without root, iproute2 and nftables. UPnP is not tested.
//
//	sudo go test ./internal/net/transport ./e2e -run 'HolePunching|Relay|Port|Behind|Address|LAN|IPv|MTU'
package transport
