package transport

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func TestHandshakeUsesTheSmallKeyShare(t *testing.T) {
	dialer, target := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	connectPair(t, dialer, target)
	require.Equal(t, tls.X25519, dialer.getReportedSession(target.nodeID).connection.quic.ConnectionState().TLS.CurveID)
}

func TestProbesFollowAMessageAfterAPause(t *testing.T) {
	senderLink, receiverLink := listenOnLink(t, 0, link.Profile{}), listenOnLink(t, 0, link.Profile{})
	sender, receiver := openTestTransport(t, 1, Options{PacketConn: senderLink}), openTestTransport(t, 2, Options{PacketConn: receiverLink})
	connectPair(t, sender, receiver)
	sendPing := func() { sender.Perform(core.Send{Peer: receiver.nodeID, Message: &wire.Ping{Nonce: 1}}) }
	expectMessage := func(expected wire.Message) {
		require.IsType(t, expected, expectEvent[core.MessageReceived](t, receiver).Message)
	}

	// To the sender, this delay looks like a pause of the receiver.
	receiverLink.UpdateProfile(func(profile *link.Profile) {
		profile.GetDelay = func(_, _ link.Position) time.Duration { return 2 * maxProbeTimeout }
	})
	sendPing()
	expectMessage(&wire.Ping{})
	waitUntil(t, "the probe timeout is inflated", sender.getReportedSession(receiver.nodeID).hasInflatedTimeout)
	receiverLink.UpdateProfile(func(profile *link.Profile) { profile.GetDelay = nil })

	senderLink.UpdateProfile(func(profile *link.Profile) { profile.IsSilent = true })
	sendPing()
	waitUntil(t, "a packet is lost", func() bool { return senderLink.GetCounters().Uplink.BlockedCount > 0 })
	senderLink.UpdateProfile(func(profile *link.Profile) { profile.IsSilent = false })
	expectMessage(&wire.Ping{})
	expectMessage(&wire.Padding{})
}

// retryCounter counts the QUIC Retry packets that a socket sends.
type retryCounter struct {
	net.PacketConn
	retryCount atomic.Int32
}

func (c *retryCounter) WriteTo(packet []byte, address net.Addr) (int, error) {
	const longHeaderAndTypeBits = 0xb0
	if packet[0]&longHeaderAndTypeBits == longHeaderAndTypeBits {
		c.retryCount.Add(1)
	}
	return c.PacketConn.WriteTo(packet, address)
}

func TestDialsFromAPauseGetARetry(t *testing.T) {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	require.NoError(t, err)
	counter := &retryCounter{PacketConn: socket}
	dialer, target := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{PacketConn: counter})
	pauses := &target.admission.pauses
	pauses.mutex.Lock()
	pauses.resumedAt = time.Now().Add(eventTimeout)
	pauses.mutex.Unlock()
	connectPair(t, dialer, target)
	require.Positive(t, counter.retryCount.Load())
}

func TestPauseDetector(t *testing.T) {
	var detector pauseDetector
	now := time.Now()
	for _, step := range []struct {
		elapsed    time.Duration
		hasBacklog bool
	}{{0, false}, {pauseCheckPeriod, false}, {10 * time.Second, true}, {backlogDuration / 2, true}, {backlogDuration / 2, false}} {
		now = now.Add(step.elapsed)
		require.Equal(t, step.hasBacklog, detector.checkBacklog(now), "after %v", step.elapsed)
	}
}
