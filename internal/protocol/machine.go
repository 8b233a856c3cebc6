package protocol

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/audit"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/backpressure"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/confirmation"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/indexing"
	"github.com/cobalt-relay/colonnade/internal/protocol/joining"
	"github.com/cobalt-relay/colonnade/internal/protocol/keepalive"
	"github.com/cobalt-relay/colonnade/internal/protocol/link"
	"github.com/cobalt-relay/colonnade/internal/protocol/overlay"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/ratelimit"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
	"github.com/cobalt-relay/colonnade/internal/protocol/receipts"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
	"github.com/cobalt-relay/colonnade/internal/protocol/sealing"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens/legacy"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// Stepper is the part of a Machine that a driver's loop uses.
type Stepper interface {
	Step(core.Clock, core.Event) []core.Action
	GetDeadline() (deadline time.Duration, ok bool)
}

// ReadClock returns the clock for a step of stepper at now.
func ReadClock(stepper Stepper, now time.Duration, wall time.Time) core.Clock {
	clock := core.Clock{Now: now, Wall: wall}
	if deadline, ok := stepper.GetDeadline(); ok {
		clock.Lag = max(0, now-deadline)
	}
	return clock
}

// Machine is a node's protocol logic.
type Machine struct {
	*core.Context
	Confirmation *confirmation.Confirmer

	Discovery *discovery.Service
	Overlay   *overlay.Overlay
	Headers   *headers.Syncer
	Serving   *serving.Server
	Fetch     *fetch.Engine
	Rounds    *rounds.Table
	Rebuild   *rebuild.Rebuilder
	Backfill  *backfill.Backfiller
	Retention *retention.Maintainer
	Audit     *audit.Auditor
	Sealing   *sealing.Service
	Receipts  *receipts.Service
	Evidence  *certification.Server
	// Candidate is nil unless the node is a publisher.
	Candidate  *election.Candidate
	Publishing *publishing.Publisher
	// Tokens is a component only on a publisher.
	Tokens *tokens.Replicator
}

// NewMachine returns a machine that awaits core.Started.
func NewMachine(config *core.Config, initial core.InitialState) *Machine {
	context := core.NewContext(config, initial)
	scheduler := upload.NewScheduler(context)
	m := &Machine{Context: context}
	m.Discovery = discovery.NewService(context, scheduler, initial)
	m.Headers = headers.NewSyncer(context, initial)
	m.Receipts = receipts.NewService(context, scheduler, m.Discovery)
	m.Rounds = rounds.NewTable(context, m.Headers, m.Receipts)
	m.Serving = serving.NewServer(context, scheduler, m.Headers)
	m.Fetch = fetch.NewEngine(context)
	m.Rebuild = rebuild.NewRebuilder(context, m.Fetch)
	m.Backfill = backfill.NewBackfiller(context, m.Headers, m.Rounds, m.Fetch, m.Rebuild)
	m.Backfill.IsOfferUndecided = m.Discovery.IsOfferUndecided
	m.Retention = retention.NewMaintainer(context, initial, m.Headers)
	m.Discovery.SetFloorSource(m.Retention.GetFloor)
	m.Audit = audit.NewAuditor(context, initial, m.Fetch, m.Backfill, m.Retention, m.Discovery.HasConflict)
	m.Overlay = overlay.NewOverlay(context)
	meter := link.NewMeter(context, scheduler)
	if config.AreLinkRatesFixed {
		context.AddComponents(link.PassiveMeter{Meter: meter})
	} else {
		context.AddComponents(meter)
	}
	context.AddComponents(link.NewQueueMonitor(context, scheduler))
	context.AddComponents(scheduler, ratelimit.NewLimiter(context), keepalive.NewMonitor(context), m.Discovery, joining.NewHolder(context, scheduler))
	m.Confirmation = confirmation.NewConfirmer(context, m.Overlay, scheduler, m.Rounds, m.Fetch, m.Rebuild)
	m.Backfill.OnActiveColumn = m.Confirmation.OfferChunks
	if !config.AreLinkRatesFixed {
		m.Confirmation.OnRoundDelayed = func() { context.Defer(meter.CheckRates) }
		m.Discovery.ObserveRecoveredRecords(deferCalls(context, meter.RestoreRates))
	}
	context.AddComponents(m.Overlay, m.Confirmation)
	context.AddComponents(m.Headers, m.Serving, m.Fetch, m.Rounds, m.Backfill, m.Retention, m.Audit)
	context.AddComponents(backfill.NewAnnouncer(context), rebuild.NewServer(context, scheduler, m.Fetch))
	chain := publishing.NetworkSource{Engine: m.Fetch, Floor: m.Headers}
	importer := legacy.NewImporter(context, chain)
	m.Tokens = tokens.NewReplicator(context, importer)
	if config.IsPublisher {
		context.AddComponents(m.Tokens, importer)
	}
	indexer := indexing.NewIndexer(context, chain)
	m.Publishing = publishing.NewPublisher(context, chain, m.Tokens, indexer)
	context.AddComponents(m.Publishing, backpressure.NewReporter(context), backpressure.NewTimingMonitor(context))
	m.addTermComponents(scheduler, chain, indexer)
	context.AddComponents(certification.NewSupersessionMonitor(context))
	context.AddComponents(certification.NewRescueSource(context), certification.NewRescuer(context, m.Headers, m.Fetch))
	m.Sealing = sealing.NewService(context, scheduler, m.Overlay, m.Rounds, m.Discovery)
	m.Backfill.SeekSeal = deferCalls(context, m.Sealing.SeekOldSeal)
	m.Backfill.SeekSupersededSeal = deferCalls(context, m.Sealing.SeekSupersededSeal)
	context.AddComponents(m.Sealing, m.Receipts)
	return m
}

// deferCalls returns a function that passes each of its calls to core.Context.Defer.
func deferCalls[T any](context *core.Context, call func(T)) func(T) {
	return func(argument T) { context.Defer(func() { call(argument) }) }
}
