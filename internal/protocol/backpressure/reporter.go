package backpressure

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

const (
	// reporterCount is about how many voters report on one round.
	reporterCount = 32
	// maxExtrapolation bounds the factor from the time so far to the estimate.
	maxExtrapolation = 4
	// The last chunks of a round and its seal take tailStallCount stalls of starved nodes.
	tailStallCount = 4
	// On a link that is too congested for any chunk, replies wait for over maxClearQueueingDelay.
	maxClearQueueingDelay = 250 * time.Millisecond
	// maxMeasurementCount exceeds the rounds that start within minBudget at a usual interval.
	maxMeasurementCount = 32
)

// measurement is this member's progress in one round.
type measurement struct {
	header    *round.Header
	startedAt time.Duration
	// received holds the columns that have arrived, by the first row of their chunks.
	received  map[int]round.ColumnSet
	cellCount int
	// longestPause is the longest time without a chunk of any round.
	longestPause time.Duration
	// hasControl is set once a peer has sent a wire.ChunkControl for the round.
	hasControl bool
	timer      *core.Timer
}

// Reporter is the core.Component that sends wire.SamplingReport and wire.CatchUpReport. It uses only an
// existing connection to the publisher, which every voter has.
type Reporter struct {
	context      *core.Context
	measurements []*measurement
	lastChunkAt  time.Duration
	// unsampledCount counts the rounds with rows that have started since one was sampled.
	unsampledCount int
	missed         missedRounds
}

// NewReporter returns an idle reporter.
func NewReporter(context *core.Context) *Reporter {
	return &Reporter{context: context, missed: missedRounds{newest: context.NewestRound, numbers: map[round.Number]bool{}}}
}

// HandleEvent implements core.Component.
func (r *Reporter) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.RoundActivated:
		r.missed.addSkipped(event.Header.Number, r.context.Config.Interval)
		r.reportCatchUp(event.Header)
		if event.Header.RowCount() > 0 {
			r.unsampledCount++
			r.startMeasurement(event.Header)
		}
	case core.MessageReceived:
		r.observeMessage(event.Message)
	case core.ColumnGossiped:
		r.addChunk(event.Column.Chunk())
	case core.RoundSampled:
		delete(r.missed.numbers, event.Header.Number)
		r.reportCatchUp(event.Header)
		if event.Header.RowCount() > 0 {
			r.unsampledCount = 0
			r.finishMeasurement(event.Header.ID)
		}
	}
}

func (r *Reporter) observeMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.Chunk:
		if len(r.measurements) > 0 {
			r.addChunk(message.ToChunk())
		}
	case *wire.ChunkControl:
		for _, current := range r.measurements {
			current.hasControl = current.hasControl || current.header.Number == message.Round
		}
	}
}

func (r *Reporter) startMeasurement(header *round.Header) {
	voterCount := min(len(r.context.Directory.ListRecords()), membership.MaxCommitteeSize)
	// The hash draws the reporters anew for each round.
	isDrawn := int(header.Hash[0]^r.context.Config.NodeID[0])*voterCount < reporterCount*256
	if !isDrawn || r.context.Peers.Get(identity.NodeID(header.Term.Publisher)) == nil {
		return
	}
	started := &measurement{header: header, startedAt: r.context.Now, received: map[int]round.ColumnSet{}}
	r.scheduleEstimate(started)
	r.measurements = core.AppendBounded(r.measurements, maxMeasurementCount, started)
}

// isShortOfCPU reports whether this node has waited for its core, lately or during the round of current.
func (r *Reporter) isShortOfCPU(current *measurement) bool {
	return r.context.Load.IsStarved() || r.context.Load.WasOverloadedWithin(r.context.Now-current.startedAt)
}

func (r *Reporter) getTimeLimits(current *measurement) timeLimits {
	return getTimeLimits(r.context.Config, r.isShortOfCPU(current))
}

// scheduleEstimate calls reportEstimate at reportPercent, or earlier by the stalls that delay the header
// and the report. It waits in steps, because those stalls may begin within the round.
func (r *Reporter) scheduleEstimate(current *measurement) {
	budget := r.getTimeLimits(current).budget * reportPercent / 100
	dueAt := current.startedAt + budget - min(tailStallCount*r.context.Load.GetStallTime(), budget/2)
	if r.context.Now >= dueAt {
		r.reportEstimate(current)
		return
	}
	current.timer = r.context.After(min(dueAt-r.context.Now, budget/2), func() { r.scheduleEstimate(current) })
}

func (r *Reporter) addChunk(chunk round.Chunk) {
	for _, current := range r.measurements {
		current.longestPause = r.getLongestPause(current)
		columns := current.received[chunk.Rows.First]
		if chunk.Round == current.header.ID && chunk.Rows.End() <= current.header.RowCount() && !columns.Has(chunk.Column) {
			columns.Add(chunk.Column)
			current.received[chunk.Rows.First], current.cellCount = columns, current.cellCount+chunk.Rows.Count
		}
	}
	r.lastChunkAt = r.context.Now
}

func (r *Reporter) getLongestPause(current *measurement) time.Duration {
	return max(current.longestPause, r.context.Now-max(r.lastChunkAt, current.startedAt))
}

// isWaiting reports whether the time so far went into waiting, as for a withheld round,
// and not into a transfer that a smaller round would shorten. Stalls of this node cause pauses too.
func (r *Reporter) isWaiting(current *measurement) bool {
	load := r.context.Load
	pause := r.getLongestPause(current) - tailStallCount*min(2*load.GetStallTime(), load.GetLag())
	return pause > (r.context.Now-current.startedAt)*2/3
}

// isLinkClear reports whether the peers answer promptly in the round of current, so that its chunks could arrive too.
func (r *Reporter) isLinkClear(current *measurement) bool {
	context := r.context
	return current.hasControl && context.Peers.GetQueueingDelay() < maxClearQueueingDelay && !context.IsSlowDownlinkFull() &&
		!context.Link.IsUplinkCongested() && context.Link.GetQueuedRoundTrip() == 0
}

func (r *Reporter) reportEstimate(current *measurement) {
	config, allowed, elapsed := r.context.Config, r.getTimeLimits(current), r.context.Now-current.startedAt
	columnCount := min(round.ColumnCount, r.context.Custody.GetCount(current.header.Number)+sampling.SampleCount)
	// About one more chunk is in transfer, which is a tenth of the progress on the slowest links.
	cellCount := current.cellCount + min(config.StripeRows, current.header.RowCount())
	factor := float64(columnCount*current.header.RowCount()) / float64(cellCount)
	estimate := time.Duration(float64(elapsed) * min(max(factor, 1), maxExtrapolation))
	// A link can be so congested that no chunk is completed. Then the rounds of a whole budget fail.
	mayBeCongested := time.Duration(r.unsampledCount-1)*config.Interval > allowed.budget && !r.isLinkClear(current)
	if r.isWaiting(current) && !mayBeCongested {
		estimate = 0
	}
	if stallTime := r.context.Load.GetStallTime(); estimate > 0 && stallTime > 0 {
		// Earlier rounds that are unfinished need the same core.
		estimate += tailStallCount*stallTime + time.Duration(max(0, len(r.context.ActiveRounds)-1))*config.Interval/3
		// Half of a node's CPU time does not depend on the rows, so a late round must shrink by more.
		estimate += max(0, estimate-allowed.target)
	}
	r.sendReport(current, estimate)
}

func (r *Reporter) finishMeasurement(id round.ID) {
	index := slices.IndexFunc(r.measurements, func(current *measurement) bool { return current.header.ID == id })
	if index < 0 {
		return
	}
	finished := r.measurements[index]
	elapsed := max(time.Millisecond, r.context.Now-finished.startedAt)
	if finished.timer.IsPending() || !r.isWaiting(finished) {
		r.sendReport(finished, elapsed)
	}
	finished.timer.Stop()
	r.measurements = slices.DeleteFunc(r.measurements, func(current *measurement) bool { return current == finished })
}

// sendReport also ends the measurements of earlier rounds, which would now be out of date.
func (r *Reporter) sendReport(current *measurement, duration time.Duration) {
	for len(r.measurements) > 0 && r.measurements[0].startedAt < current.startedAt {
		r.measurements[0].timer.Stop()
		r.measurements = slices.Delete(r.measurements, 0, 1)
	}
	r.context.Send(identity.NodeID(current.header.Term.Publisher), &wire.SamplingReport{
		RowCount: uint32(current.header.RowCount()), Milliseconds: uint32(min(duration, time.Hour).Milliseconds()),
		IsShortOfCpu: r.isShortOfCPU(current),
	})
}
