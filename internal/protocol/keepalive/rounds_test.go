package keepalive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

var liveID, otherID = identity.NodeID{1}, identity.NodeID{2}

// testMember keeps two members alive, which send nothing but pongs.
type testMember struct {
	*core.Context
	isOtherSilent bool
	socketLag     time.Duration
}

func newTestMember() *testMember {
	config := &core.Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
	directory := membership.NewDirectory([]*membership.Record{{NodeID: liveID}, {NodeID: otherID}})
	m := &testMember{Context: core.NewContext(config, core.InitialState{Directory: directory})}
	m.AddComponents(NewMonitor(m.Context))
	m.Step(core.Clock{}, core.Started{})
	for _, id := range []identity.NodeID{liveID, otherID} {
		m.Step(core.Clock{}, core.PeerConnected{Peer: id})
		m.Step(core.Clock{}, core.PeerPinned{Peer: id})
	}
	return m
}

// runRounds returns the number of pings to liveID.
func (m *testMember) runRounds(roundCount int) (pingCount int) {
	for range roundCount {
		m.ResetNewestRoundAge()
		for range 12 {
			clock := core.Clock{Now: m.Now + time.Second, SocketLag: m.socketLag}
			var pongs []core.Event
			for _, action := range m.Step(clock, core.TimerExpired{}) {
				send, _ := action.(core.Send)
				if ping, ok := send.Message.(*wire.Ping); ok && (send.Peer == liveID || !m.isOtherSilent) {
					pongs = append(pongs, core.MessageReceived{Peer: send.Peer, Message: &wire.Pong{Nonce: ping.Nonce}})
				}
				if send.Peer == liveID {
					pingCount++
				}
			}
			for _, pong := range pongs {
				m.Step(clock, pong)
			}
		}
	}
	return pingCount
}

func TestSilentPeerIsPingedAfterEachRoundOnlyAfterAFailure(t *testing.T) {
	m := newTestMember()
	m.NewestHeader = &round.Header{Commitments: make([][]byte, 1)}
	m.runRounds(1)
	require.Equal(t, 5, m.runRounds(10))
	m.isOtherSilent, m.Peers.Get(otherID).IsSuspect = true, true
	require.Equal(t, 1, m.runRounds(1))
}

func TestStarvedNodeKeepsTheConnectionOfAPausedPeer(t *testing.T) {
	for _, socketLag := range []time.Duration{0, 300 * time.Millisecond} {
		m := newTestMember()
		m.socketLag = socketLag
		m.runRounds(1)
		m.socketLag, m.isOtherSilent = 0, true
		m.runRounds(3)
		require.Equal(t, socketLag > 0, m.Peers.IsOpen(m.Peers.Get(otherID)))
	}
}
