package transport

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// openBehindNAT opens a transport on the link emulator, which needs no privileges.
func openBehindNAT(t *testing.T, keyIndex int, nat access.NAT, options Options) *Transport {
	t.Helper()
	options.PacketConn, options.EnableDatagrams = listenOnLink(t, 0, link.Profile{HasVirtualAddresses: true, NAT: nat}), true
	return openTestTransport(t, keyIndex, options)
}

func openRelayedMember(t *testing.T, nat access.NAT, relayCount int) (member *Transport, relays []*Transport) {
	t.Helper()
	member = openBehindNAT(t, 0, nat, Options{})
	startResponder(member)
	for index := range relayCount {
		relays = append(relays, openBehindNAT(t, 100+index, access.NATNone, Options{IsMember: acceptAllMembers}))
		startResponder(relays[index])
		member.Perform(newDial(relays[index]))
	}
	waitUntil(t, "member has its relays", func() bool { return len(parseAddressSet(member.GetAddresses()).relays) == relayCount })
	return member, relays
}

func TestEveryDialerReachesAMemberBehindEveryNAT(t *testing.T) {
	for _, memberNAT := range []access.NAT{access.NATPortPreserving, access.NATSymmetric} {
		for _, dialerNAT := range []access.NAT{access.NATNone, access.NATPortPreserving, access.NATSymmetric} {
			t.Run(fmt.Sprintf("from %q to %q", dialerNAT, memberNAT), func(t *testing.T) {
				t.Parallel()
				member, _ := openRelayedMember(t, memberNAT, relayCount)
				client := openBehindNAT(t, 1, dialerNAT, Options{IsDialOnly: true})
				dial := newDial(member)
				dial.Addresses = dial.Addresses[len(dial.Addresses)-relayCount:] // The others can be out of date.
				needsRelay := dialerNAT == access.NATSymmetric || dialerNAT != access.NATNone && memberNAT == access.NATSymmetric
				dial.IsDirectOnly = true
				client.Perform(dial)
				if needsRelay {
					expectEvent[core.RelayRequired](t, client)
					dial.IsDirectOnly = false
					client.Perform(dial)
				}
				require.Equal(t, needsRelay, expectEvent[core.PeerConnected](t, client).IsRelayed)
				client.Perform(core.Send{Peer: member.nodeID, Message: &wire.Ping{}})
				expectEvent[core.MessageReceived](t, client)

				const chunkCount = 20
				chunk := buildChunk(t)
				for range chunkCount {
					member.Perform(core.SendChunk{Peer: client.nodeID, Chunk: chunk})
				}
				for range chunkCount {
					require.Equal(t, chunk.Chunk(), expectEvent[core.MessageReceived](t, client).Message.(*wire.Chunk).ToChunk())
				}
				require.Equal(t, 1, member.GetStatus().InboundClientCount)
			})
		}
	}
}

func TestClientReconnectsThroughTheOtherRelay(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	member, relays := openRelayedMember(t, access.NATSymmetric, relayCount)
	client := openBehindNAT(t, 1, access.NATSymmetric, Options{IsDialOnly: true})
	dial := newDial(member)
	client.Perform(dial)
	expectEvent[core.PeerConnected](t, client)
	used := client.getReportedSession(member.nodeID).connection.getRemoteAddress()
	closeSilently(t, relays[slices.IndexFunc(relays, func(relay *Transport) bool { return relay.endpoint.localAddress == used })])
	expectEvent[core.PeerDisconnected](t, client)
	client.Perform(dial)
	expectEvent[core.PeerConnected](t, client)
	client.Perform(core.Send{Peer: member.nodeID, Message: &wire.Ping{}})
	expectEvent[core.MessageReceived](t, client)
}

func TestRelayGivesReservationsToMembersUpToItsLimit(t *testing.T) {
	for name, options := range map[string]Options{
		"not a member": {},
		"limit":        {IsMember: acceptAllMembers, Limits: Limits{MemberConnections: reservationShare}},
	} {
		relay := openBehindNAT(t, 0, access.NATNone, options)
		var isGranted []bool
		for index := range 2 {
			peer := openBehindNAT(t, 1+index, access.NATNone, Options{})
			peer.Perform(newDial(relay))
			expectEvent[core.PeerConnected](t, peer)
			waitUntil(t, "relay has the session", func() bool { return len(relay.listSessions()) == index+1 })
			_, err := peer.getReportedSession(relay.nodeID).callPeer(protocolReserve, nil)
			isGranted = append(isGranted, err == nil)
		}
		require.Equal(t, []bool{name == "limit", false}, isGranted, name)
	}
}

func TestRelayForwardsOnlyBetweenTheEndsOfAValidToken(t *testing.T) {
	member, relays := openRelayedMember(t, access.NATSymmetric, 1)
	memberSession := relays[0].listSessions()[0]
	memberAddress := memberSession.connection.getRemoteAddress()
	dialer, stranger := netip.MustParseAddrPort("203.0.113.1:1"), netip.MustParseAddrPort("203.0.113.2:1")
	synctest.Test(t, func(t *testing.T) {
		destinations := make(chan netip.AddrPort, 16)
		server := newRelayServer(GetMemberLimits(), func(_ []byte, destination netip.AddrPort) { destinations <- destination })
		require.True(t, server.addReservation(memberSession))
		token := server.createToken(server.deriveReservationID(member.nodeID), dialer)
		redirected := token
		copy(redirected[reservationIDBytes:], appendAddress(nil, stranger))
		forwardData := func(token circuitToken, source netip.AddrPort) {
			server.forwardPacket(relayPacket{kind: kindData, token: token, payload: make([]byte, nonceBytes)}, source)
			time.Sleep(time.Second)
		}
		forwardData(token, dialer)
		require.Equal(t, memberAddress, <-destinations)
		forwardData(token, memberAddress)
		require.Equal(t, dialer, <-destinations)
		forwardData(token, stranger)
		forwardData(redirected, stranger)
		forwardData(redirected, memberAddress)
		server.removeReservation(memberSession)
		forwardData(token, dialer)
		require.Empty(t, destinations)
	})
}

func TestRelayPacketsOfEveryKindAndLengthAreHandled(t *testing.T) {
	member, relays := openRelayedMember(t, access.NATSymmetric, 1)
	relay, client := relays[0], openBehindNAT(t, 1, access.NATSymmetric, Options{IsDialOnly: true})
	memberAddress := relay.listSessions()[0].connection.getRemoteAddress()
	token := relay.relay.createToken(relay.relay.deriveReservationID(member.nodeID), client.endpoint.localAddress)
	for kind := kindRequest; kind <= kindData+1; kind++ {
		encoded := relayPacket{kind: kind, token: token, payload: bytes.Repeat([]byte{1}, 64)}.encode()
		for length := range encoded {
			if packet, ok := parseRelayPacket(slices.Clip(encoded[:length])); ok {
				relay.relay.forwardPacket(packet, memberAddress)
				member.endpoint.handleRelayPacket(packet, relay.endpoint.localAddress)
			}
		}
	}
	client.Perform(newDial(member))
	expectEvent[core.PeerConnected](t, client)
	require.Zero(t, member.options.PacketConn.(*link.Conn).GetCounters().Uplink.BlockedCount, "punches to the token's private address")
}

func TestRelayQueueIsBoundedAndFair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetsPerSecond = 500
		flooder, reader := netip.MustParseAddrPort("203.0.113.1:1"), netip.MustParseAddrPort("203.0.113.2:1")
		writtenCounts, packet := map[netip.AddrPort]int{}, make([]byte, 1000-packetOverheadBytes)
		queue := fairQueue{
			write:            func(_ []byte, destination netip.AddrPort) { writtenCounts[destination]++ },
			getBitsPerSecond: func() int64 { return packetsPerSecond * 8000 },
		}
		for range 200 {
			for _, destination := range append(slices.Repeat([]netip.AddrPort{flooder}, 50), reader) {
				queue.addPacket(flowID{subnet: getPublicSubnet(destination.Addr())}, packet, destination)
			}
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.InDelta(t, packetsPerSecond+minRelayQueueBytes/len(packet), writtenCounts[flooder]+writtenCounts[reader], 5)
		require.Equal(t, 200, writtenCounts[reader])
	})
}
