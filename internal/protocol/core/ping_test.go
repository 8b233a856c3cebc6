package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// connectPeers returns a context with two peers, whose handshakes measured roundTrip.
func connectPeers(roundTrip time.Duration) (context *Context, first, second *Peer) {
	context = NewContext(&Config{}, InitialState{Directory: membership.NewDirectory(nil)})
	for index := range byte(2) {
		context.Step(Clock{Now: time.Minute}, PeerConnected{Peer: identity.NodeID{index}, RoundTrip: roundTrip})
	}
	return context, context.Peers.List()[0], context.Peers.List()[1]
}

func receivePong(context *Context, delay time.Duration, sender *Peer, nonce uint64) {
	context.Step(Clock{Now: context.Now + delay}, MessageReceived{Peer: sender.ID, Message: &wire.Pong{Nonce: nonce}})
}

func TestFirstPongReplacesTheDefaultRoundTrip(t *testing.T) {
	context, peer, _ := connectPeers(0)
	require.False(t, peer.IsRoundTripKnown)
	context.Peers.Ping(peer, nil)
	receivePong(context, 280*time.Millisecond, peer, peer.pings[0].nonce)
	require.True(t, peer.IsRoundTripKnown)
	require.Equal(t, 280*time.Millisecond, peer.RoundTrip)
}

func TestFrequentPingsBehindAQueueRaiseTheRoundTripOnce(t *testing.T) {
	context, peer, _ := connectPeers(20 * time.Millisecond)
	for range 20 {
		context.Peers.Ping(peer, nil)
		receivePong(context, 180*time.Millisecond, peer, peer.pings[0].nonce)
	}
	require.Equal(t, 40*time.Millisecond, peer.RoundTrip)
}

func TestOnlyThePingedPeersNonceAnswersAPing(t *testing.T) {
	context, peer, other := connectPeers(50 * time.Millisecond)
	var roundTrips []time.Duration
	context.Peers.Ping(peer, func(roundTrip time.Duration) { roundTrips = append(roundTrips, roundTrip) })
	nonce := peer.pings[0].nonce
	receivePong(context, time.Millisecond, other, nonce)
	receivePong(context, time.Millisecond, peer, nonce+1)
	receivePong(context, 58*time.Millisecond, peer, nonce)
	receivePong(context, time.Millisecond, peer, nonce)
	require.Equal(t, []time.Duration{60 * time.Millisecond}, roundTrips)
}

func TestUnansweredPingsAreBounded(t *testing.T) {
	context, peer, _ := connectPeers(0)
	for range 2 * maxPendingPingCount {
		context.Peers.Ping(peer, nil)
	}
	require.Len(t, peer.pings, maxPendingPingCount)
}

func TestLivenessCheckReportsOnlyTheSilentPeer(t *testing.T) {
	const roundTrip, margin = 50 * time.Millisecond, 30 * time.Millisecond
	context, live, silent := connectPeers(roundTrip)
	context.Peers.CheckLiveness(live, margin)
	context.Peers.CheckLiveness(silent, margin)
	receivePong(context, roundTrip, live, live.pings[0].nonce)
	require.False(t, silent.IsSuspect)
	require.Equal(t, []Action{Notice{PeerSuspected{Peer: silent}}}, context.Step(Clock{Now: context.Now + margin}, TimerExpired{}))
}
