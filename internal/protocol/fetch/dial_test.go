package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// newDisconnectedScript returns a script whose peers are all dialable.
func newDisconnectedScript(t *testing.T, peerCount int) *script {
	s := newScript(t, peerCount)
	for _, record := range s.context.Directory.ListRecords() {
		s.step(core.PeerDisconnected{Peer: record.NodeID})
	}
	s.wait(5 * time.Second)
	return s
}

func TestRequestFailsAlthoughOthersKeepRedialingItsDeadSources(t *testing.T) {
	const dialTimeout = 5 * time.Second
	s := newDisconnectedScript(t, 4)
	request := s.startRequest(fetch.Request{Columns: round.NewColumnSet(5)})
	for end := s.context.Now + 3*dialTimeout; s.context.Now < end; s.wait(100 * time.Millisecond) {
		for _, record := range s.context.Directory.ListRecords() {
			if peers := s.context.Peers; peers.GetDialDuration(record.NodeID) >= dialTimeout {
				s.step(core.DialFailed{Peer: record.NodeID})
				peers.ResetDialBackoff(record.NodeID)
				s.context.Now += 10 * time.Millisecond
				peers.Connect(record)
			}
		}
	}
	require.False(t, request.IsRunning())
}

func TestFirstQueryDialsEveryBootstrapNodeBeforeAnyDialFails(t *testing.T) {
	s := newDisconnectedScript(t, 64)
	records := s.context.Directory.ListRecords()
	s.step(fetch.Call{Function: func(engine *fetch.Engine) {
		engine.StartQuery(&fetch.Query{Sources: fetch.NewSources(records...), ExtraDialCount: 7})
	}})
	s.wait(3 * time.Second)
	for _, record := range records {
		require.True(t, s.context.Peers.IsDialing(record.NodeID))
	}
}

func TestSlowHandshakesPostponeFurtherDialsAndHedges(t *testing.T) {
	const dialDuration = 1500 * time.Millisecond
	s := newDisconnectedScript(t, 16)
	records, peers := s.context.Directory.ListRecords(), s.context.Peers
	peers.Connect(records[0])
	s.wait(dialDuration)
	s.step(core.PeerConnected{Peer: records[0].NodeID, RoundTrip: 50 * time.Millisecond})
	listDialed := func() []*membership.Record {
		return slices.DeleteFunc(slices.Clone(records), func(record *membership.Record) bool { return !peers.IsDialing(record.NodeID) })
	}
	s.startRequest(fetch.Request{
		Columns:     round.NewColumnSet(5),
		ListSources: func(int, fetch.Sources) fetch.Sources { return fetch.NewSources(records[1:]...) },
	})
	s.wait(dialDuration)
	dialed := listDialed()
	require.Len(t, dialed, 1)
	s.step(core.PeerConnected{Peer: dialed[0].NodeID, RoundTrip: 50 * time.Millisecond})
	s.wait(dialDuration)
	require.Len(t, s.sent, 1)
	require.Empty(t, listDialed())
}
