package simulator

import (
	"slices"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// This file checks, at each step of an honest node, what must never happen.

// invariantPeriodPerNode is the least time between two checks of one node's invariants, for each node of the network.
const invariantPeriodPerNode = 200 * time.Microsecond

func (n *nodeState) checkInvariants(now time.Duration) {
	if now < n.nextCheckAt {
		return
	}
	n.nextCheckAt = now + time.Duration(len(n.simulation.nodes))*invariantPeriodPerNode
	if err := n.Machine.CheckInvariants(); err != nil {
		n.addViolation(0, 0, "broken invariant: %s", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
}

// getStoredVariant returns what the node's store lists under id, or the zero value.
func (n *nodeState) getStoredVariant(id round.ID) store.Variant {
	rounds, _ := n.Store.ListRounds(id.Number, id.Number) // The in-memory store lists without error.
	if len(rounds) == 0 {
		return store.Variant{}
	}
	variant, _ := serving.SelectVariant(rounds[0], id.Hash)
	return variant
}

// listHeldColumns returns the columns of which the node received every row, or
// could rebuild it.
func (t *roundTrace) listHeldColumns(rowCount int, stored round.ColumnSet) round.ColumnSet {
	received := slices.Repeat([]round.ColumnSet{stored}, round.RowCountLimit)
	for _, chunk := range t.chunks {
		for row := chunk.firstRow; row < chunk.firstRow+chunk.rowCount; row++ {
			received[row].Add(int(chunk.column))
		}
	}
	held := round.AllColumns()
	for _, columns := range received[:rowCount] {
		if columns.Len() < round.DataColumnCount {
			held = held.Intersect(columns)
		}
	}
	return held
}

// checkVerdict checks promise 1 when an acceptance becomes visible.
func (n *nodeState) checkVerdict(header *round.Header, verdict store.Verdict) {
	number := header.Number
	if oldest, _ := n.Store.GetBounds(); number < oldest {
		return
	}
	stored := n.getStoredVariant(header.ID)
	lost := n.damaged[header.ID]
	if header.Term.IsSealing() && !stored.IsSealed {
		n.addViolation(1, number, "accepted without a stored seal")
	}
	switch {
	case !stored.IsAccepted:
		n.addViolation(1, number, "accepted without a stored verdict")
	case verdict.CustodyColumns.Len() < custody.MinGroupCount || verdict.CustodyColumns != custody.GetColumns(n.ID, verdict.CustodyColumns.Len()):
		n.addViolation(1, number, "accepted with columns %v, which are not its custody", verdict.CustodyColumns.List())
	case verdict.CustodyColumns.Len() < n.getTrace(header.ID).pinnedCount:
		n.addViolation(1, number, "accepted with %d custody columns, expected %d", verdict.CustodyColumns.Len(), n.getTrace(header.ID).pinnedCount)
	case header.RowCount() > 0 && !stored.Columns.Union(lost).Contains(verdict.CustodyColumns):
		n.addViolation(1, number, "accepted without stored columns %v", verdict.CustodyColumns.Subtract(stored.Columns).List())
	case verdict.SampledColumns != sampling.DrawColumns(n.Key, header.Hash, verdict.CustodyColumns):
		n.addViolation(1, number, "accepted with samples %v, which are not its draw", verdict.SampledColumns.List())
	default:
		if missing := verdict.SampledColumns.Subtract(n.getTrace(header.ID).listHeldColumns(header.RowCount(), stored.Columns)); !missing.IsEmpty() {
			n.addViolation(1, number, "accepted without having received sampled columns %v", missing.List())
		}
	}
}

// checkSentChunk checks promise 2, and that nothing leaves before its release.
func (n *nodeState) checkSentChunk(verified commitment.VerifiedChunk) {
	chunk := verified.Chunk()
	if _, isReleased := n.simulation.releasedAt[chunk.Round]; !isReleased && (!n.IsPublisher || !n.publisher.isReleased[chunk.Round]) {
		n.addViolation(2, chunk.Round.Number, "sent column %d under a header that is not released", chunk.Column)
	} else if !n.simulation.engine.IsReleasedData(chunk) {
		n.addViolation(2, chunk.Round.Number, "sent column %d with bytes that differ from the released ones", chunk.Column)
	}
}

// checkSentMessage checks that a request names columns of a round only after
// its header is verified, and that a restart fetches nothing that is stored.
func (n *nodeState) checkSentMessage(message wire.Control) {
	switch message := message.(type) {
	case *wire.ChunkControl:
		var columns round.ColumnSet
		for _, indexes := range [][]uint32{message.Reserve, message.Request, message.Watch} {
			for _, index := range indexes {
				columns.Add(int(index % round.ColumnCount))
			}
		}
		n.checkRequest(message.Round, columns)
	case *wire.ColumnsRequest:
		if message.RoundCount == 1 && message.RowCount == 1 && n.Machine.Audit.IsChecking(message.FirstRound) {
			// A spot check of one cell is no download, even of a column that the node stores.
			n.checkDisclosure(message.FirstRound, round.DecodeColumnSet(message.Columns))
			return
		}
		for number := message.FirstRound; number < message.FirstRound+uint64(message.RoundCount); number++ {
			n.checkRequest(number, round.DecodeColumnSet(message.Columns))
		}
	}
}

func (n *nodeState) checkRequest(number round.Number, columns round.ColumnSet) {
	if again := columns.Intersect(n.storedAtStart[number]); !again.IsEmpty() && n.simulation.headerCounts[number] == 1 {
		if oldest, _ := n.Store.GetBounds(); number >= oldest {
			n.addViolation(3, number, "requested columns %v, which it had stored before its restart", again.List())
		}
	}
	n.checkDisclosure(number, columns)
}

func (n *nodeState) checkDisclosure(number round.Number, columns round.ColumnSet) {
	if !n.verifiedRounds[number] && !n.Machine.GetCustodyColumns(number).Contains(columns) {
		n.addViolation(1, number, "requested columns %v outside its custody before it verified the header", columns.List())
	}
}

// recordStoredColumns notes the headers that a starting node has verified, the
// verdicts that become visible, and the columns that it need not download again.
func (n *nodeState) recordStoredColumns() {
	n.storedAtStart = map[round.Number]round.ColumnSet{}
	rounds, _ := n.Store.ListRounds(n.Store.GetBounds()) // The in-memory store lists without error.
	for _, stored := range rounds {
		n.verifiedRounds[stored.Number] = true
		for _, variant := range stored.Variants {
			id := round.ID{Number: stored.Number, Hash: variant.Hash}
			if stored.Number > n.simulation.plan.PreloadedRounds {
				n.recordStoredVariant(id, variant)
			}
			if variant.IsAccepted && stored.Number > n.simulation.plan.PreloadedRounds && n.getTrace(id).acceptedAt == 0 {
				// The process ended between the verdict's write and its notice.
				header, _ := n.Store.ReadHeader(id) // Both are listed, so both are readable.
				verdict, _ := n.Store.ReadVerdict(id)
				n.observeNotice(n.Host.Now(), core.RoundAccepted{Header: header, Verdict: verdict})
			}
			n.storedAtStart[stored.Number] = variant.Columns.Subtract(n.damaged[id])
		}
	}
}

// recordStoredVariant records what a new process finds, since the last one may have ended before its notices.
func (n *nodeState) recordStoredVariant(id round.ID, variant store.Variant) {
	transition := history.NewTransition(id, n.Index, convertTime(n.Host.Now()))
	commit := history.Commit{Transition: *transition, Columns: history.Columns{ColumnSet: variant.Columns}}
	n.addRecord(&history.Record{Commit: &commit})
	if !variant.SampledAt.IsZero() {
		n.addRecord(&history.Record{Sampling: transition})
	}
	if variant.IsSealed { // The publisher's record has the seal's durability.
		n.addRecord(&history.Record{Seal: &history.Seal{Transition: *transition}})
	}
}

// limitHistory returns the part of history up to round last.
func limitHistory(history custody.History, last round.Number) custody.History {
	kept := slices.DeleteFunc(slices.Clone(history), func(step custody.Step) bool { return step.FirstRound > last })
	return append(kept, custody.Step{FirstRound: last + 1})
}

// observeRequiredCount records a fall: the count stays promised for a whole window.
func (n *nodeState) observeRequiredCount() {
	if !n.isDisturbed && n.requiredCount > 0 {
		return
	}
	previous, status := n.requiredCount, n.Machine.Discovery.GetStatus()
	n.requiredCount = min(status.RequiredGroupCount, status.PromisedHistory.GetCurrentCount())
	if n.requiredCount < previous {
		last := n.simulation.newestRound + n.simulation.plan.RetentionRounds
		n.promised = n.promised.Merge(limitHistory(custody.NewHistory(previous), last))
	}
}

// checkAdvertisement checks, after a start or a change, that no retained round
// lost a column.
func (n *nodeState) checkAdvertisement() {
	oldest, newest := n.simulation.getRetainedRounds()
	n.promised = n.promised.Merge(limitHistory(n.advertised, newest))
	status := n.Machine.Discovery.GetStatus()
	n.wasUnconfirmed = status.IsCustodyUnconfirmed
	if n.wasUnconfirmed && n.hasLostDisk {
		return
	}
	n.hasLostDisk = false
	n.advertised = status.PromisedHistory
	for _, step := range slices.Concat(n.promised, n.advertised) {
		number := max(step.FirstRound, oldest)
		if actual, expected := n.advertised.GetCount(number), n.promised.GetCount(number); actual < expected {
			n.addViolation(3, number, "advertises %d columns, expected at least %d", actual, expected)
			return
		}
	}
}

// getPromisedColumns returns the columns that the node must serve or backfill.
func (n *nodeState) getPromisedColumns(number round.Number) round.ColumnSet {
	return custody.GetColumns(n.ID, max(n.promised.GetCount(number), n.advertised.GetCount(number)))
}

// probeColumn reads a random advertised column as the HTTP API does, and checks
// the answer. It then schedules the next probe.
func (n *nodeState) probeColumn() {
	if rate := n.simulation.probeRate; rate > 0 {
		n.InspectAfter(time.Duration(n.random.ExpFloat64()/rate*float64(time.Second)), n.probeColumn)
	}
	oldest, newest := n.simulation.getRetainedRounds()
	if newest == 0 {
		return
	}
	number := newest - n.random.Uint64N(newest-oldest+1)*n.random.Uint64N(2)
	columns := n.getPromisedColumns(number).List()
	if len(columns) == 0 || n.IsPublisher && number > n.Machine.NewestRound {
		return
	}
	column := columns[n.random.IntN(len(columns))]
	result := n.Machine.Serving.GetView().ReadColumn(n.Store, round.ID{Number: number}, column)
	if result.Repair != nil {
		n.Inject(*result.Repair)
	}
	switch result.Status {
	case wire.ColumnStatus_COLUMN_STATUS_SERVED:
		if release := n.simulation.findRelease(result.Round); release == nil || n.simulation.history.Run.CountRows(release) > 0 {
			n.checkSentChunk(result.Column)
		}
	case wire.ColumnStatus_COLUMN_STATUS_BACKFILLING:
	default:
		n.addViolation(3, number, "answered %v for advertised column %d", result.Status, column)
	}
}
