package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

func TestTimeoutsFollowTheMajorityOfReplies(t *testing.T) {
	const (
		peerCount = 50
		timeout   = 200 * time.Millisecond
		lateAt    = 900 * time.Millisecond
	)
	for name, test := range map[string]struct {
		lateCount, expectedSuspectCount int
		isOverloaded                    bool
	}{
		"a fifth is late": {lateCount: 10, expectedSuspectCount: 10},
		"all are late":    {lateCount: peerCount, isOverloaded: true},
	} {
		t.Run(name, func(t *testing.T) {
			context := NewContext(&Config{Parameters: round.Parameters{Interval: 12 * time.Second}}, InitialState{Directory: membership.NewDirectory(nil)})
			for index := range byte(peerCount) {
				context.Step(Clock{}, PeerConnected{Peer: identity.NodeID{index}})
				context.Peers.ExpectReply(context.Peers.Get(identity.NodeID{index}), timeout)
			}
			peers := context.Peers.List()
			reply := func(now time.Duration, peers []*Peer) {
				for _, peer := range peers {
					context.Step(Clock{Now: now}, MessageReceived{Peer: peer.ID, Message: &wire.Pong{}})
				}
			}
			reply(defaultRoundTrip, peers[test.lateCount:])
			for now := timeout; now <= lateAt; now += stallStep {
				context.Step(Clock{Now: now}, TimerExpired{})
			}
			suspectCount := 0
			for _, peer := range peers {
				if peer.IsSuspect {
					suspectCount++
				}
			}
			require.Equal(t, test.expectedSuspectCount, suspectCount)
			reply(lateAt, peers[:test.lateCount])
			require.Equal(t, test.isOverloaded, context.Peers.GetQueueingDelay() > timeout)
			context.Step(Clock{Now: time.Minute}, TimerExpired{})
			require.Zero(t, context.Peers.GetQueueingDelay())
		})
	}
}

func TestOnlyAHealthyRoundDiscardsTheQueueingDelayOfAnEarlierOne(t *testing.T) {
	const peerCount, interval, lateDelay = 48, 12 * time.Second, 900 * time.Millisecond
	for onTimeCount, isDiscarded := range map[int]bool{peerCount * 4 / 5: true, peerCount / 2: false} {
		context := NewContext(&Config{Parameters: round.Parameters{Interval: interval}}, InitialState{Directory: membership.NewDirectory(nil)})
		runRound := func(number round.Number, replyCount int, delay time.Duration) {
			start := time.Duration(number) * interval
			for index := range byte(peerCount) {
				context.Step(Clock{Now: start}, PeerDisconnected{Peer: identity.NodeID{index}})
				context.Step(Clock{Now: start}, PeerConnected{Peer: identity.NodeID{index}})
			}
			context.ObserveHeader(&round.Header{ID: round.ID{Number: number}})
			context.BeginRound()
			for _, peer := range context.Peers.List() {
				context.Peers.ExpectReply(peer, lateDelay)
			}
			for _, peer := range context.Peers.List()[:replyCount] {
				context.Step(Clock{Now: start + delay}, MessageReceived{Peer: peer.ID, Message: &wire.Pong{}})
			}
		}
		runRound(1, peerCount, lateDelay)
		runRound(2, onTimeCount, defaultRoundTrip)
		require.Equal(t, isDiscarded, context.Peers.GetQueueingDelay() == 0, "%d on-time replies", onTimeCount)
	}
}

func TestLateRepliesExtendTheTimeoutsOfTheirRound(t *testing.T) {
	const peerCount, timeout, lateAt = 20, 230 * time.Millisecond, 220 * time.Millisecond
	for lateCount, isExtended := range map[int]bool{tailReplyCount - 1: false, tailReplyCount: true} {
		context := NewContext(&Config{Parameters: round.Parameters{Interval: 12 * time.Second}}, InitialState{Directory: membership.NewDirectory(nil)})
		for index := range byte(peerCount) {
			context.Step(Clock{}, PeerConnected{Peer: identity.NodeID{index}})
			context.Peers.ExpectReply(context.Peers.Get(identity.NodeID{index}), timeout)
		}
		silent, responsive := context.Peers.List()[0], context.Peers.List()[1:]
		for index, peer := range responsive {
			now := defaultRoundTrip
			if index >= len(responsive)-lateCount {
				now = lateAt
			}
			context.Step(Clock{Now: now}, MessageReceived{Peer: peer.ID, Message: &wire.Pong{}})
		}
		context.Step(Clock{Now: 400 * time.Millisecond}, TimerExpired{})
		require.Equal(t, isExtended, !silent.IsSuspect, "%d late replies", lateCount)
		require.Zero(t, context.Peers.GetQueueingDelay())
		context.Step(Clock{Now: 500 * time.Millisecond}, TimerExpired{})
		require.True(t, silent.IsSuspect)
	}
}

func TestShortTimeoutReplacesALongOne(t *testing.T) {
	context := NewContext(&Config{Parameters: round.Parameters{Interval: 12 * time.Second}}, InitialState{Directory: membership.NewDirectory(nil)})
	context.Step(Clock{}, PeerConnected{Peer: identity.NodeID{1}})
	peer := context.Peers.Get(identity.NodeID{1})
	for _, timeout := range []time.Duration{2 * time.Second, 200 * time.Millisecond, time.Second} {
		context.Peers.ExpectReply(peer, timeout)
	}
	context.Step(Clock{Now: 200 * time.Millisecond}, TimerExpired{})
	require.True(t, peer.IsSuspect)
	require.Zero(t, context.Peers.replies.pendingCount)
}
