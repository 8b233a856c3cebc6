package confirmation

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/overlay"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// A finished round stays in memory until retainedRoundCount newer rounds
	// exist, and an unfinished one until maxRoundCount do.
	retainedRoundCount = 2
	maxRoundCount      = 8
)

// Confirmer is the core.Component that confirms new rounds.
type Confirmer struct {
	// OnRoundDelayed is called when this node got or sent the chunks of a new round later than Context.Link predicted.
	OnRoundDelayed func()

	context   *core.Context
	overlay   *overlay.Overlay
	scheduler *upload.Scheduler
	table     *rounds.Table
	engine    *fetch.Engine
	rebuilder *rebuild.Rebuilder

	rounds []*roundState
	traces []*Trace
	// backfillBusyUntil is progressTimeout after backfill was last seen to fetch recent rounds.
	backfillBusyUntil time.Duration
	// missedRoundAt is when a round last started whose predecessor was not in memory, or 0.
	missedRoundAt time.Duration
	// hedgeBackoff delays hedges after premature ones.
	hedgeBackoff [roleCount]time.Duration
	// lastArchivedRound is the highest round that is stored but not in memory.
	lastArchivedRound round.Number
	early             earlyMessages
	dropped           map[identity.NodeID]droppedChunks
	verifier          *fetch.Verifier
	// slowBatchTime is the threshold that isShortOfCPU last derived from the peers' batch times, or 0.
	slowBatchTime time.Duration
	// outbox merges the control traffic of one step into one message per peer and round.
	outbox []outgoingControl
	// downlinkLoad is the download time of the chunks that arrived unrequested,
	// decayed exponentially over requestWindow up to downlinkLoadAt.
	downlinkLoad, downlinkLoadAt time.Duration
}

// NewConfirmer returns a confirmer for the rounds after context.NewestRound.
func NewConfirmer(
	context *core.Context, overlay *overlay.Overlay, scheduler *upload.Scheduler,
	table *rounds.Table, engine *fetch.Engine, rebuilder *rebuild.Rebuilder,
) *Confirmer {
	return &Confirmer{
		context: context, overlay: overlay, scheduler: scheduler, table: table, engine: engine, rebuilder: rebuilder,
		verifier: newVerifier(context), lastArchivedRound: context.NewestRound, OnRoundDelayed: func() {},
	}
}

// HandleEvent implements core.Component.
func (c *Confirmer) HandleEvent(event core.Event) {
	// Until the newest header is loaded, the height includes superseded rounds, whose numbers will be used again.
	c.lastArchivedRound = min(c.lastArchivedRound, c.context.GetChainHeight())
	switch event := event.(type) {
	case core.MessageReceived:
		c.handleMessage(c.context.Peers.Get(event.Peer), event.Message)
	case core.PeerDisconnected:
		delete(c.dropped, event.Peer)
		for _, state := range c.rounds {
			state.removePeer(event.Peer)
		}
	case core.PeerSuspected:
		for _, state := range c.rounds {
			c.reseedChunks(state, event.Peer)
			c.countFailure(state)
		}
	case core.CustodyChanged, core.CustodyRecovered:
		c.context.After(0, c.addRecoveredColumns) // Package rounds handles the event after this component.
	case core.HeaderVerified:
		// Peers keep only recent rounds in memory, so backfill is faster for others.
		// It also yields to the next round, which a round that starts this late would delay.
		maxAge := min(c.context.Config.Interval, c.context.Config.GetVerdictTimeout()*2/3)
		if c.context.Wall.Sub(event.Header.ReleasedAt) < maxAge {
			c.activateRound(event.Header, nil, math.MaxInt64)
		}
	case core.RoundReleased:
		c.publishRound(event.Header, event.Columns)
	case core.ColumnGossiped:
		c.handleGossipedColumn(event.Header, event.Column)
	case core.BatchCommitted:
		if len(c.listVariants(event.Batch.Header.Number)) == 0 {
			c.markArchived(event.Batch.Header)
		}
		c.deactivateSettledRounds()
	case headers.EquivocationDetected:
		c.deactivateSettledRounds()
	case core.ChainRewound:
		c.lastArchivedRound = min(c.lastArchivedRound, event.Header.Number-1)
		c.activateRound(event.Header, nil, math.MaxInt64)
	}
}

func (c *Confirmer) handleMessage(peer *core.Peer, message wire.Message) {
	if peer.Record == nil {
		return
	}
	switch message := message.(type) {
	case *wire.HeaderPush:
		c.handleHeaderPush(peer, message)
	case *wire.HeaderQuery:
		c.handleHeaderQuery(peer, message)
	case *wire.Chunk:
		if message.RequestId == 0 {
			c.handleChunk(peer, message)
		}
	case *wire.ChunkControl:
		c.handleControl(peer, message)
	case *wire.OutageReport:
		for _, state := range c.listVariants(message.Round) {
			c.requestReview(state) // Package overlay has verified the report by then.
		}
	}
}

func (c *Confirmer) findRound(id round.ID) *roundState {
	for _, state := range c.rounds {
		if state.header.ID == id {
			return state
		}
	}
	return nil
}

func (c *Confirmer) listVariants(number round.Number) []*roundState {
	var variants []*roundState
	for _, state := range c.rounds {
		if state.header.Number == number {
			variants = append(variants, state)
		}
	}
	return variants
}

// canActivate reports whether a further header with this number would be
// activated. A node that may have forgotten its custody leaves rounds to backfill.
// So does one that knows a later round, since peers may evict this one at any time.
func (c *Confirmer) canActivate(number round.Number) bool {
	if variantCount := len(c.listVariants(number)); variantCount > 0 {
		return variantCount < store.MaxVariants
	}
	return !c.context.CustodyState.IsProvisional() && number > c.lastArchivedRound && number >= c.context.GetChainHeight()
}

// markArchived ignores a superseded round, whose number a later round will reuse.
func (c *Confirmer) markArchived(header *round.Header) {
	if header.Number <= c.context.GetChainHeight() {
		c.lastArchivedRound = max(c.lastArchivedRound, header.Number)
	}
}

// getMeanWireBytes returns the size of rowCount rows of a column in their encoding, as a mean over the columns.
func getMeanWireBytes(config *core.Config, rowCount int) int {
	return config.GetChunkBytes(rowCount) - wire.GetMeanOmittedBytes(rowCount)
}

// addRound puts a round in memory and evicts older ones.
func (c *Confirmer) addRound(header *round.Header) *roundState {
	config := c.context.Config
	state := &roundState{
		header:        header,
		trace:         c.startTrace(header),
		releasedAt:    c.context.Now,
		hopTime:       c.overlay.GetCapacity().HopTime,
		plan:          c.overlay.GetPlan(),
		startedAt:     c.context.Now,
		deadlineAt:    c.context.Now + config.GetVerdictTimeout(),
		stripeCount:   config.CountStripes(header.RowCount()),
		peers:         map[*core.Peer]*peerState{},
		requestCounts: map[requestKey]int{},
		exactSlots:    map[*membership.Record]map[uint32]time.Duration{},
	}
	state.chunkBytes = getMeanWireBytes(config, header.RowCount())/max(1, state.stripeCount) + upload.ChunkOverheadBytes
	state.stripes = make([]stripeState, state.stripeCount)
	for stripe := range state.stripes {
		rowCount := config.GetStripeRows(stripe, header.RowCount()).Count
		state.stripes[stripe].chunkBytes = getMeanWireBytes(config, rowCount) + upload.ChunkOverheadBytes
	}
	if header.Number > 1 && len(c.listVariants(header.Number-1)) == 0 {
		c.missedRoundAt = c.context.Now
	}
	state.queuedRoundTrip = c.context.Link.GetQueuedRoundTrip()
	if state.isBehindQueue() {
		state.hopTime = min(state.hopTime, typicalHopTime)
	}
	state.trackedRound = c.table.Activate(header)
	state.custody, state.samples = state.trackedRound.Custody, state.trackedRound.Samples
	for column := range state.getRequiredColumns().All() {
		state.addColumn(column)
	}
	c.context.ObserveHeader(header)
	if header.Number == c.context.GetChainHeight() {
		c.context.BeginRound()
	}
	c.context.After(state.deadlineAt-state.startedAt, func() { c.deactivateRound(state) })
	c.rounds = append(slices.DeleteFunc(c.rounds, c.evictIfOld), state)
	return state
}

// addRecoveredColumns makes the active rounds fetch the custody that this node has recovered from its peers
// since their start, and the samples that follow from it. Backfill does not fetch them while a round is live.
func (c *Confirmer) addRecoveredColumns() {
	for _, state := range c.rounds {
		if tracked := state.trackedRound; state.stage == stageActive && state.stripeCount > 0 && !state.custody.Contains(tracked.Custody) {
			state.custody, state.samples = tracked.Custody, state.samples.Union(tracked.Samples).Subtract(tracked.Custody)
			state.temporary = state.temporary.Subtract(state.custody)
			for column := range state.getRequiredColumns().All() {
				state.addColumn(column)
				c.completeColumn(state, column) // A former sample must now be stored.
			}
			c.requestReview(state)
		}
	}
}

// deactivateSettledRounds ends the rounds whose custody is stored and that need no samples.
func (c *Confirmer) deactivateSettledRounds() {
	for _, state := range c.rounds {
		if !state.trackedRound.NeedsSampling() && state.trackedRound.GetStoredColumns().Contains(state.custody) {
			c.deactivateRound(state)
		}
	}
}

// deactivateRound leaves what a round still lacks to backfill. The round stays in memory for peers.
func (c *Confirmer) deactivateRound(state *roundState) {
	if state.stage != stageActive {
		return
	}
	state.advanceStage(stageInactive)
	for _, stripe := range state.stripes {
		stripe.request.Cancel()
	}
	if state.header.Number == c.context.GetChainHeight() {
		c.context.EndRound()
	}
	state.trackedRound.Deactivate()
}

func (c *Confirmer) evictIfOld(state *roundState) bool {
	age := max(c.context.GetChainHeight(), state.header.Number) - state.header.Number
	if age < retainedRoundCount || age < maxRoundCount && state.stage == stageActive {
		return false
	}
	c.deactivateRound(state)
	for chunk := range state.listChunks {
		for _, delivery := range chunk.deliveries {
			delivery.item.Cancel()
		}
	}
	state.advanceStage(stageEvicted)
	state.trackedRound.Close()
	c.markArchived(state.header)
	return true
}

func (c *Confirmer) handleGossipedColumn(header *round.Header, column commitment.VerifiedChunk) {
	c.context.ObserveHeader(header)
	c.activateRound(header, nil, math.MaxInt64)
	if state := c.findRound(header.ID); state != nil {
		state.gossiped.Add(column.Chunk().Column)
		c.addChunks(state, []commitment.VerifiedChunk{column})
	}
}
