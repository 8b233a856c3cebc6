package fetch_test

import (
	"testing"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// BenchmarkBlockedQueries measures one search for a source, as on a hub whose connected sources are all busy.
func BenchmarkBlockedQueries(b *testing.B) {
	const recordCount, connectedCount = 250, 16
	s := newScriptWithCap(b, recordCount, 1e12)
	records := s.context.Directory.ListRecords()
	for _, record := range records[connectedCount:] {
		s.step(core.PeerDisconnected{Peer: record.NodeID})
	}
	s.wait(5 * time.Second)
	startQuery := func() *fetch.Query {
		query := &fetch.Query{
			Priority: fetch.PriorityUrgent, Sources: fetch.NewSources(records...), ReplyBytes: 1e8,
			BuildMessage: func(id uint64) wire.Control { return &wire.HeadersRequest{RequestId: id} },
		}
		s.step(fetch.Call{Function: func(engine *fetch.Engine) { engine.StartQuery(query) }})
		return query
	}
	for range connectedCount {
		startQuery()
	}
	for b.Loop() {
		startQuery().Cancel()
	}
}
