package simulator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/report"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

// maxHopCount ends the search for a chunk's path.
const maxHopCount = 32

// Trace says where the time to acceptance goes. It covers the honest members that
// no fault hit, in the live rounds that they accepted. Times are seconds since
// the round's release.
type Trace struct {
	Stages Stages `json:"stages"`
	// MedianWait and TailWait divide the waits near the 50th and the 99th percentile.
	MedianWait WaitParts `json:"median_wait"`
	TailWait   WaitParts `json:"tail_wait"`
	// Custody and Samples describe the first copy of each chunk that a verdict needed.
	Custody ChunkFigures `json:"custody_chunks"`
	Samples ChunkFigures `json:"sample_chunks"`
	// DuplicateChunks counts further copies, and OtherChunks the chunks of other
	// columns, per member and round.
	DuplicateChunks Spread `json:"duplicate_chunks"`
	OtherChunks     Spread `json:"other_chunks"`
	// Timelines are spread evenly from the slowest wait to the 99th percentile.
	// They include members that did not accept a round that others did.
	Timelines []Timeline `json:"timelines,omitempty"`
}

// Stages are the times at which members pass each stage of a round.
type Stages struct {
	Header           Spread `json:"header"`
	FirstChunk       Spread `json:"first_chunk"`
	LastCustodyChunk Spread `json:"last_custody_chunk"`
	LastSampleChunk  Spread `json:"last_sample_chunk"`
	CustodyStored    Spread `json:"custody_stored"`
	Seal             Spread `json:"seal"`
	Receipts         Spread `json:"receipts"`
	Accepted         Spread `json:"accepted"`
	// VerifyAndCommit is the duration from the last needed chunk to acceptance.
	VerifyAndCommit Spread `json:"verify_and_commit"`
}

// ChunkFigures describe the last hop of some chunks.
type ChunkFigures struct {
	Arrived Spread `json:"arrived"`
	// Held is the duration from the sender's receipt to its send action, and
	// Transit from there to the arrival.
	Held    Spread `json:"held"`
	Transit Spread `json:"transit"`
	// HopCount is the length of the path from the publisher or a rebuilder.
	HopCount Spread `json:"hop_count"`
	// SenderShares is the share of the chunks by the sender's role.
	SenderShares map[scenario.Role]float64 `json:"sender_shares"`
}

// Timeline is one member's round.
type Timeline struct {
	Node             string         `json:"node"`
	Round            round.Number   `json:"round"`
	Header           float64        `json:"header"`
	LastCustodyChunk float64        `json:"last_custody_chunk"`
	LastSampleChunk  float64        `json:"last_sample_chunk"`
	Accepted         report.Seconds `json:"accepted"`
	Chunks           []TracedChunk  `json:"chunks"`
}

// ChunkKind is what a chunk was to its receiver.
type ChunkKind string

// The chunk kinds.
const (
	KindCustody   ChunkKind = "custody"
	KindSample    ChunkKind = "sample"
	KindDuplicate ChunkKind = "duplicate"
	KindOther     ChunkKind = "other"
)

// TracedChunk is one received chunk.
type TracedChunk struct {
	Kind     ChunkKind `json:"kind"`
	Column   int       `json:"column"`
	FirstRow int       `json:"first_row"`
	// IsRead is set for the answer to a request for a stored round.
	IsRead bool `json:"is_read,omitempty"`
	// Path has the last hop first.
	Path []Hop `json:"path"`
}

// Hop is one transfer of a chunk.
type Hop struct {
	Sender  string  `json:"sender"`
	Sent    float64 `json:"sent"`
	Arrived float64 `json:"arrived"`
}

// tracedRound is a roundTrace with its chunks classified.
type tracedRound struct {
	*roundTrace
	node                        *nodeState
	id                          round.ID
	releasedAt                  time.Duration
	kinds                       []ChunkKind
	lastCustodyAt, lastSampleAt time.Duration
}

func (t *tracedRound) getSeconds(at time.Duration) float64 { return max(0, at-t.releasedAt).Seconds() }

func (t *tracedRound) getWait() float64 {
	if t.acceptedAt == 0 {
		return math.Inf(1)
	}
	return t.getSeconds(t.acceptedAt)
}

func (t *tracedRound) classifyChunks() {
	custodyColumns, sampledColumns := t.verdict.CustodyColumns, t.verdict.SampledColumns
	if t.acceptedAt == 0 {
		custodyColumns = custody.GetColumns(t.node.ID, t.node.GetRequiredGroupCount())
		sampledColumns = sampling.DrawColumns(t.node.Key, t.id.Hash, custodyColumns)
	}
	var received [round.RowCountLimit]round.ColumnSet
	for _, chunk := range t.chunks {
		kind, column := KindDuplicate, int(chunk.column)
		for row := chunk.firstRow; row < chunk.firstRow+chunk.rowCount; row++ {
			if !received[row].Has(column) {
				kind = KindOther
			}
			received[row].Add(column)
		}
		switch {
		case kind == KindDuplicate:
		case custodyColumns.Has(column):
			kind, t.lastCustodyAt = KindCustody, chunk.arrivedAt
		case sampledColumns.Has(column):
			kind, t.lastSampleAt = KindSample, chunk.arrivedAt
		}
		t.kinds = append(t.kinds, kind)
	}
}

// listTracedRounds returns the traces of the undisturbed members in the rounds
// that any of them accepted, slowest first.
func (s *simulation) listTracedRounds() []*tracedRound {
	var traced []*tracedRound
	members := s.listUndisturbed(scenario.RoleMember)
	for _, release := range s.history.Releases {
		id := release.GetID()
		if id.Number <= s.plan.PreloadedRounds || cmp.Or(s.options.TraceRound, id.Number) != id.Number || release.IsInterrupted ||
			release.Behavior != scenario.ReleaseHonest && len(release.Columns) < round.DataColumnCount {
			continue
		}
		for _, node := range members {
			t := &tracedRound{roundTrace: node.getTrace(id), node: node, id: id, releasedAt: s.releasedAt[id]}
			t.classifyChunks()
			traced = append(traced, t)
		}
	}
	slices.SortStableFunc(traced, func(a, b *tracedRound) int { return cmp.Compare(b.getWait(), a.getWait()) })
	return traced
}

// findSource returns the copy of chunk that its sender had received, or nil.
func (s *simulation) findSource(id round.ID, chunk *chunkArrival) *chunkArrival {
	if trace := s.nodes[chunk.sender].traces[id]; trace != nil {
		for index := range trace.chunks {
			if source := &trace.chunks[index]; source.column == chunk.column && source.arrivedAt <= chunk.sentAt &&
				source.firstRow <= chunk.firstRow && chunk.firstRow < source.firstRow+source.rowCount {
				return source
			}
		}
	}
	return nil
}

// appendPath appends chunk and the transfers that led to it.
func (s *simulation) appendPath(path []*chunkArrival, id round.ID, chunk *chunkArrival) []*chunkArrival {
	for ; chunk != nil && len(path) < maxHopCount; chunk = s.findSource(id, chunk) {
		path = append(path, chunk)
	}
	return path
}

func (s *simulation) buildTrace() Trace {
	traced := s.listTracedRounds()
	var trace Trace
	for rank := range min(s.options.TimelineCount, len(traced)) {
		index := max(rank, rank*len(traced)/100/max(1, s.options.TimelineCount-1))
		trace.Timelines = append(trace.Timelines, s.buildTimeline(traced[index]))
	}
	traced = slices.DeleteFunc(traced, func(t *tracedRound) bool { return t.acceptedAt == 0 || len(t.chunks) == 0 })
	summarize := func(getValue func(*tracedRound) float64) Spread {
		var values samples
		for _, t := range traced {
			values.addValue(getValue(t))
		}
		return values.summarize()
	}
	trace.Stages = Stages{
		Header:           summarize(func(t *tracedRound) float64 { return t.getSeconds(t.headerAt) }),
		FirstChunk:       summarize(func(t *tracedRound) float64 { return t.getSeconds(t.chunks[0].arrivedAt) }),
		LastCustodyChunk: summarize(func(t *tracedRound) float64 { return t.getSeconds(t.lastCustodyAt) }),
		LastSampleChunk:  summarize(func(t *tracedRound) float64 { return t.getSeconds(t.lastSampleAt) }),
		CustodyStored:    summarize(func(t *tracedRound) float64 { return t.getSeconds(t.storedAt) }),
		Seal:             summarize(func(t *tracedRound) float64 { return t.getSeconds(t.sealedAt) }),
		Receipts:         summarize(func(t *tracedRound) float64 { return t.getSeconds(t.receiptsAt) }),
		Accepted:         summarize((*tracedRound).getWait),
		VerifyAndCommit:  summarize(func(t *tracedRound) float64 { return (t.acceptedAt - max(t.lastCustodyAt, t.lastSampleAt)).Seconds() }),
	}
	trace.MedianWait, trace.TailWait = s.divideWaits(traced, 0.5, 0.01), s.divideWaits(traced, 0.99, 0.005)
	trace.DuplicateChunks = summarize(func(t *tracedRound) float64 { return t.countKind(KindDuplicate) })
	trace.OtherChunks = summarize(func(t *tracedRound) float64 { return t.countKind(KindOther) })
	trace.Custody, trace.Samples = s.describeChunks(traced, KindCustody), s.describeChunks(traced, KindSample)
	return trace
}

func (t *tracedRound) countKind(kind ChunkKind) (count float64) {
	for _, other := range t.kinds {
		if other == kind {
			count++
		}
	}
	return count
}

// describeChunks covers the chunks of at most maxRoundCount evenly spaced traces.
func (s *simulation) describeChunks(traced []*tracedRound, kind ChunkKind) ChunkFigures {
	const maxRoundCount = 4000
	var arrived, held, transit, hopCounts samples
	var path []*chunkArrival
	shares := map[scenario.Role]float64{}
	for rank := 0; rank < len(traced); rank += 1 + len(traced)/maxRoundCount {
		t := traced[rank]
		for index := range t.chunks {
			if t.kinds[index] != kind {
				continue
			}
			chunk, obtainedAt := &t.chunks[index], t.releasedAt
			path = s.appendPath(path[:0], t.id, chunk)
			if len(path) > 1 {
				obtainedAt = path[1].arrivedAt
			}
			arrived.addValue(t.getSeconds(chunk.arrivedAt))
			held.addValue((chunk.sentAt - obtainedAt).Seconds())
			transit.addValue((chunk.arrivedAt - chunk.sentAt).Seconds())
			hopCounts.addValue(float64(len(path)))
			shares[s.nodes[chunk.sender].planned.Role]++
		}
	}
	for role := range shares {
		shares[role] /= float64(len(arrived))
	}
	return ChunkFigures{arrived.summarize(), held.summarize(), transit.summarize(), hopCounts.summarize(), shares}
}

func (s *simulation) buildTimeline(t *tracedRound) Timeline {
	timeline := Timeline{
		Node: t.node.planned.Name, Round: t.id.Number, Header: t.getSeconds(t.headerAt), Accepted: report.Seconds(t.getWait()),
		LastCustodyChunk: t.getSeconds(t.lastCustodyAt), LastSampleChunk: t.getSeconds(t.lastSampleAt),
	}
	for index, chunk := range t.chunks {
		traced := TracedChunk{Kind: t.kinds[index], Column: int(chunk.column), FirstRow: int(chunk.firstRow), IsRead: chunk.isRead}
		for _, hop := range s.appendPath(nil, t.id, &chunk) {
			traced.Path = append(traced.Path, Hop{s.nodes[hop.sender].planned.Name, t.getSeconds(hop.sentAt), t.getSeconds(hop.arrivedAt)})
		}
		timeline.Chunks = append(timeline.Chunks, traced)
	}
	return timeline
}
