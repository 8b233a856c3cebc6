package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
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
			require.Equal(t, test.isOverloaded, context.Peers.GetLateness() > timeout)
			context.Step(Clock{Now: time.Minute}, TimerExpired{})
			require.Zero(t, context.Peers.GetLateness())
		})
	}
}
