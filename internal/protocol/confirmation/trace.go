package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// maxTraceCount is an hour of rounds at the default interval.
const maxTraceCount = 300

// Trace records how the chunks of a new round reached this node, to explain a late verdict.
type Trace struct {
	Round    round.Number `json:"round"`
	HeaderAt time.Time    `json:"header_at"`
	// These are zero until a chunk of that kind arrives.
	FirstChunkAt       time.Time `json:"first_chunk_at,omitzero"`
	LastCustodyChunkAt time.Time `json:"last_custody_chunk_at,omitzero"`
	LastSampleChunkAt  time.Time `json:"last_sample_chunk_at,omitzero"`
	// Of ChunkCount first copies, RepairedCount came from another peer than the first one that was asked and did not decline.
	ChunkCount     int `json:"chunk_count"`
	RepairedCount  int `json:"repaired_count"`
	DuplicateCount int `json:"duplicate_count"`
	// The last chunk was of LastColumn and came from LastSender. LastPlannedSender is that first peer.
	LastColumn        int             `json:"last_column"`
	LastSender        identity.NodeID `json:"last_sender,omitzero"`
	LastPlannedSender identity.NodeID `json:"last_planned_sender,omitzero"`
}

// GetTrace returns the trace of the newest variant of a round that this process confirmed recently.
func (c *Confirmer) GetTrace(number round.Number) (Trace, bool) {
	for _, trace := range slices.Backward(c.traces) {
		if trace.Round == number {
			return *trace, true
		}
	}
	return Trace{}, false
}

func (c *Confirmer) startTrace(header *round.Header) *Trace {
	trace := &Trace{Round: header.Number, HeaderAt: c.context.Wall.UTC()}
	c.traces = core.AppendBounded(c.traces, maxTraceCount, trace)
	return trace
}

// traceChunk records a copy of chunk, before it is marked as arrived.
func (c *Confirmer) traceChunk(state *roundState, chunk *chunkState, sender *core.Peer) {
	trace, now := state.trace, c.context.Wall.UTC()
	if chunk.hasArrived {
		trace.DuplicateCount++
		return
	}
	if trace.ChunkCount == 0 {
		trace.FirstChunkAt = now
	}
	if state.custody.Has(chunk.column) {
		trace.LastCustodyChunkAt = now
	} else if state.samples.Has(chunk.column) {
		trace.LastSampleChunkAt = now
	}
	trace.ChunkCount++
	trace.LastColumn, trace.LastSender, trace.LastPlannedSender = chunk.column, sender.ID, identity.NodeID{}
	if tried := chunk.fetch.tried; len(tried) > 0 {
		trace.LastPlannedSender = tried[min(chunk.fetch.declinedCount, len(tried)-1)].ID
	}
	if trace.LastPlannedSender != sender.ID {
		trace.RepairedCount++
	}
}
