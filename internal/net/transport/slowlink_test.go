package transport

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestHandshakeUsesTheSmallKeyShare(t *testing.T) {
	dialer, target := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	connectPair(t, dialer, target)
	require.Equal(t, tls.X25519, dialer.getReportedSession(target.nodeID).connection.quic.ConnectionState().TLS.CurveID)
}

// countProbes returns the number of probes that receiver gets from now on.
func countProbes(receiver *Transport) *atomic.Int32 {
	var probeCount atomic.Int32
	go runEventLoop(receiver, func(event core.Event) {
		if isProbe(event) {
			probeCount.Add(1)
		}
	})
	return &probeCount
}

// waitUntilIdle counts polls instead of time, which also passes while the process is not scheduled.
func waitUntilIdle(t *testing.T, connection *quic.Conn) {
	var previous quic.ConnectionStats
	idlePollCount := 0
	waitUntil(t, "the connection is idle", func() bool {
		idlePollCount++
		if current := connection.ConnectionStats(); current != previous {
			previous, idlePollCount = current, 0
		}
		return idlePollCount >= 50
	})
}

// hasSentProbe reports whether a probe followed the last message of s. The receiver cannot distinguish one from a keep-alive.
func hasSentProbe(s *session) bool {
	s.prober.mutex.Lock()
	defer s.prober.mutex.Unlock()
	return s.prober.timer != nil && s.prober.remainingCount < maxProbeCount
}

func TestProbesFollowAMessageWhileRetransmissionIsSlow(t *testing.T) {
	receiverLink := listenOnLink(t, 0, link.Profile{})
	sender := openTestTransport(t, 1, Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
	receiver := openTestTransport(t, 2, Options{PacketConn: receiverLink})
	connectPair(t, sender, receiver)
	probeCount := countProbes(receiver)
	// An earlier acknowledgment that arrives after the message rightly ends its probes.
	waitUntilIdle(t, sender.getReportedSession(receiver.nodeID).connection.quic)

	// To the sender, late acknowledgments look like a pause of the receiver.
	receiverLink.UpdateProfile(func(profile *link.Profile) {
		profile.GetDelay = func(_, _ link.Position) time.Duration { return 2 * maxProbeTimeout }
	})
	previousCount := probeCount.Load()
	sender.Perform(core.Send{Peer: receiver.nodeID, Message: &wire.Ping{Nonce: 1}})
	// This packet reaches the sender, and acknowledges nothing.
	receiver.Perform(core.Send{Peer: sender.nodeID, Message: &wire.Ping{Nonce: 2}})
	waitUntil(t, "a probe follows a message that has no acknowledgment", func() bool {
		return probeCount.Load() > previousCount && hasSentProbe(sender.getReportedSession(receiver.nodeID))
	})
}

func TestProbeFollowsAnAcknowledgedMessageWhileTheRoundTripIsInflated(t *testing.T) {
	sender, receiver := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	connectPair(t, sender, receiver)
	probeCount := countProbes(receiver)
	// A pause has left this estimate, and the new sample shows an acknowledgment.
	stats := quic.ConnectionStats{LatestRTT: time.Millisecond, SmoothedRTT: time.Second, MeanDeviation: time.Second}
	probed := sender.getReportedSession(receiver.nodeID)
	waitUntil(t, "the prober sends a probe", func() bool {
		probed.scheduleProbes()
		probed.sendProbeIfNeeded(stats)
		return hasSentProbe(probed)
	})
	waitUntil(t, "a probe follows", func() bool { return probeCount.Load() > 0 })
}

func TestNoProbeFollowsAnAcknowledgedMessage(t *testing.T) {
	sender := openTestTransport(t, 1, Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
	receiver := openTestTransport(t, 2, Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
	connectPair(t, sender, receiver)
	probeCount := countProbes(receiver)
	sender.Perform(core.Send{Peer: receiver.nodeID, Message: &wire.Ping{Nonce: 1}})
	time.Sleep(probePeriod * 7 / 2)
	// A stalled machine can delay the acknowledgment beyond the first probe.
	require.LessOrEqual(t, probeCount.Load(), int32(1))
}

func TestProbesFollowAnUnansweredHello(t *testing.T) {
	dialer, target := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	var streamCount atomic.Int32
	target.host.swarm.SetStreamHandler(func(network.Stream) { streamCount.Add(1) })
	dialer.Perform(newDial(target))
	waitUntil(t, "a probe follows the session's stream", func() bool { return streamCount.Load() > 1 })
}

func TestHelloProbesDoNotDisturbTheSession(t *testing.T) {
	profile := link.Profile{GetDelay: func(_, _ link.Position) time.Duration { return probePeriod * 3 / 5 }}
	dialer := openTestTransport(t, 1, Options{PacketConn: listenOnLink(t, 0, profile)})
	target := openTestTransport(t, 2, Options{PacketConn: listenOnLink(t, 0, profile)})
	connectPair(t, dialer, target)
	exchangePings(t, dialer, target)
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
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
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
