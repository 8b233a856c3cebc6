package transport

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzRelayPacket gives any packet to a relay with one reservation, and to a dialer.
// The relay has no socket: the test drains its queues.
func FuzzRelayPacket(f *testing.F) {
	member, relay := openTestTransport(f, 0, Options{}), openTestTransport(f, 1, Options{})
	connectPair(f, member, relay)
	memberSession, server := relay.listSessions()[0], newRelayServer(GetMemberLimits(), nil)
	server.dataQueue.isWriting, server.rendezvousQueue.isWriting = true, true
	require.True(f, server.addReservation(memberSession))
	memberAddress, dialer := memberSession.connection.getRemoteAddress(), netip.MustParseAddrPort("203.0.113.1:1")
	sources := []netip.AddrPort{memberAddress, dialer, netip.MustParseAddrPort("203.0.113.2:1")}
	token := server.createToken(server.deriveReservationID(member.nodeID), dialer)
	for kind := kindRequest; kind <= kindData; kind++ {
		for sourceIndex := range byte(len(sources)) {
			for _, tokenMask := range []circuitToken{{}, {reservationIDBytes: 1}} {
				f.Add(relayPacket{kind: kind, token: tokenMask, payload: append(make([]byte, nonceBytes), member.nodeID[:]...)}.encode(), sourceIndex)
			}
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte, sourceIndex byte) {
		packet, ok := parseRelayPacket(slices.Clip(encoded))
		if !ok {
			return
		}
		require.Equal(t, encoded, packet.encode())
		// The input's token is a mask of the valid one, whose MAC no mutation would find.
		for index := range token {
			packet.token[index] ^= token[index]
		}
		source := sources[int(sourceIndex)%len(sources)]
		parsed, _ := parseCircuit(circuit{source, packet.token}.toUDPAddr())
		require.Equal(t, circuit{source, packet.token}, parsed)
		new(rendezvous).queueReply(packet, source)

		var expected, destinations []netip.AddrPort
		switch {
		case packet.kind == kindRequest && slices.Equal(packet.payload[nonceBytes:], member.nodeID[:]),
			packet.token == token && source == dialer && packet.kind == kindData:
			expected = append(expected, memberAddress)
		case packet.token == token && source == memberAddress && (packet.kind == kindData || packet.kind == kindAnswer):
			expected = append(expected, dialer)
		}
		server.forwardPacket(packet, source)
		for _, queue := range []*fairQueue{&server.dataQueue, &server.rendezvousQueue} {
			for len(queue.flows) > 0 {
				forwarded, _ := queue.takePacket()
				destinations = append(destinations, forwarded.destination)
				require.LessOrEqual(t, len(forwarded.encoded), len(encoded)+addressBytes)
			}
		}
		require.Equal(t, expected, destinations)
	})
}

// FuzzParseAddressSet parses the addresses of a member's record, one per line.
func FuzzParseAddressSet(f *testing.F) {
	f.Add("/ip4/203.0.113.1/udp/9/quic-v1\n/ip6/::ffff:203.0.113.1/udp/9/quic-v1\n/dns/node.example/udp/9/quic-v1")
	f.Add("/ip4/10.0.0.1/udp/9/quic-v1" + relaySuffix + strings.Repeat("\n/ip4/203.0.113.1/udp/9/quic-v1"+relaySuffix, relayCount+1))
	f.Fuzz(func(t *testing.T, text string) {
		set := parseAddressSet(strings.Split(text, "\n"))
		require.LessOrEqual(t, len(set.relays), relayCount)
		for _, relay := range set.relays {
			require.True(t, isPublicAddress(relay.Addr()))
		}
		for _, literal := range set.literals {
			require.Equal(t, []netip.AddrPort{literal}, parseAddressSet([]string{FormatAddress(literal)}).literals)
		}
	})
}
