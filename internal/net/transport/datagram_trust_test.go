package transport

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// lossySocket drops every second packet of the datagram path that it reads.
type lossySocket struct {
	net.PacketConn
	datagramCount int
}

func (s *lossySocket) ReadFrom(payload []byte) (int, net.Addr, error) {
	for {
		payloadBytes, source, err := s.PacketConn.ReadFrom(payload)
		if err == nil && isDatagram(payload[:payloadBytes]) {
			if s.datagramCount++; s.datagramCount%2 == 0 {
				continue
			}
		}
		return payloadBytes, source, err
	}
}

// startLossyPeers opens a node with three lossy peers. It returns a function that sends a message
// to each of them, and the number of samples in which the node has found its own uplink lossy.
func startLossyPeers(t *testing.T, areMembers bool) (sendMessages func(), lossyCount *atomic.Int32) {
	node := openTestTransport(t, 0, Options{EnableDatagrams: true, IsMember: func(identity.NodeID) bool { return areMembers }})
	var peers [3]*Transport
	for index := range peers {
		peers[index] = openTestTransport(t, 1+index, Options{PacketConn: &lossySocket{PacketConn: listenFiltered(t)}, EnableDatagrams: true})
		connectPair(t, peers[index], node)
		go runEventLoop(peers[index], func(core.Event) {})
	}
	lossyCount = new(atomic.Int32)
	go runEventLoop(node, func(event core.Event) {
		if sample, _ := event.(core.LinkSampled); sample.IsLossy {
			lossyCount.Add(1)
		}
	})
	return func() {
		for _, peer := range peers {
			node.Perform(core.Send{Peer: peer.nodeID, Message: &wire.Ping{Nonce: 1}})
		}
	}, lossyCount
}

func TestOnlyLossesToMembersCountAgainstTheUplink(t *testing.T) {
	t.Parallel()
	sendToClients, clientSampleCount := startLossyPeers(t, false)
	sendToMembers, memberSampleCount := startLossyPeers(t, true)
	waitUntil(t, "the losses to members are reported", func() bool {
		sendToClients()
		sendToMembers()
		return memberSampleCount.Load() >= 2
	})
	require.Zero(t, clientSampleCount.Load())
}
