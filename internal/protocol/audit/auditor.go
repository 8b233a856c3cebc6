// Package audit spot-checks other custodians: it reads a random cell of a random
// retained round and verifies it against the stored header.
//
// One check runs at a time, between rounds, paid from a byte budget that grows
// with the rounds' size. The state is one entry per recently checked member, and
// is lost at a restart. A finding never affects a verdict or the choice of peers,
// except that a wrong cell bans its sender, as it does anywhere.
package audit

import (
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

// The budget counts the packets of both directions, because a node answers about
// as many checks as it makes.
const (
	// budgetPerMille is the share of the bytes that the smallest member must receive.
	budgetPerMille = 8
	// idleBytesPerSecond keeps checks going while no data is published.
	idleBytesPerSecond = 4
	maxCreditBytes     = 64 << 10
	// requestBytes is the request, the result, and the packet headers and ACKs.
	requestBytes = 600
	// dialBytes is a handshake and a minute of keep-alive packets.
	dialBytes = 10 << 10

	ticksPerInterval = 6
)

// Status counts what happened since the start.
type Status struct {
	CheckCounts map[coverage.Outcome]int
	// SpentBytes is what the checks were charged.
	SpentBytes int64
}

// Auditor is the audit component.
type Auditor struct {
	context    *core.Context
	engine     *fetch.Engine
	backfiller *backfill.Backfiller
	maintainer *retention.Maintainer
	// hasConflict is discovery.Service.HasConflict.
	hasConflict func(identity.NodeID) bool
	// random is separate from Context.Random, so that checks do not change the
	// other components' draws in a seeded run.
	random  *rand.Rand
	entries map[identity.NodeID]*entry
	// directory is that of the last DirectoryChanged.
	directory *membership.Directory
	// registry is nil until the node has one.
	registry *membership.Registry
	// previousCommittee was acting at the last change of the registry, or is nil.
	previousCommittee *membership.Committee
	marginCache       marginCache
	// heardAt is the time of the last message from each member that has been connected.
	heardAt                                          map[identity.NodeID]time.Duration
	watchedUntil, probedAt, recheckedAt, forgottenAt time.Duration
	recentMargins                                    recentValue[coverage.Margins]
	recentCoverage                                   recentValue[func() coverage.Report]
	recentConfirmedMargin                            recentValue[int]
	// dueRecheckCount is the number of dials that startDueRechecks has yet to start.
	dueRecheckCount int
	// next is the custodian whose check awaits credit, and running the check in progress.
	next           *membership.Record
	running        *check
	selectionCount int
	creditBytes    float64
	status         Status
}

// NewAuditor returns an auditor without findings or credit.
func NewAuditor(
	context *core.Context, initial core.InitialState, engine *fetch.Engine, backfiller *backfill.Backfiller, maintainer *retention.Maintainer,
	hasConflict func(identity.NodeID) bool,
) *Auditor {
	seed := sha256.Sum256(append([]byte("colonnade/audit"), context.Config.Seed[:]...))
	return &Auditor{
		context: context, engine: engine, backfiller: backfiller, maintainer: maintainer, hasConflict: hasConflict, random: rand.New(rand.NewChaCha8(seed)),
		directory: context.Directory, registry: initial.Registry, heardAt: map[identity.NodeID]time.Duration{},
		entries: map[identity.NodeID]*entry{}, status: Status{CheckCounts: map[coverage.Outcome]int{}},
	}
}

// GetStatus returns the counters.
func (a *Auditor) GetStatus() Status {
	status := a.status
	status.CheckCounts = maps.Clone(status.CheckCounts)
	return status
}

// HandleEvent implements core.Component.
func (a *Auditor) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		a.scheduleTick()
	case core.RoundActivated:
		roundBytes := (custody.MinGroupCount + sampling.SampleCount) * a.context.Config.GetChunkBytes(event.Header.RowCount())
		a.addCredit(float64(roundBytes) * budgetPerMille / 1000)
	case core.DirectoryChanged:
		a.forgetRemovedMembers()
		a.marginCache = marginCache{}
	case discovery.RegistryChanged:
		a.previousCommittee = a.findCommittees().Acting
		a.registry = event.Registry
	case CoverageRequested:
		a.watchedUntil = a.context.Now + watchDuration
	case core.PeerConnected:
		a.recordConnection(event.Peer)
	case core.PeerDisconnected:
		if a.context.Peers.IsBanned(event.Peer) && a.directory.GetRecord(event.Peer) != nil {
			a.heardAt[event.Peer] = a.context.Now
		}
	case core.DialFailed:
		a.recordOutcome(event.Peer, coverage.OutcomeUnreachable, coverage.Cell{})
	}
}

func (a *Auditor) addCredit(bytes float64) { a.creditBytes = min(a.creditBytes+bytes, maxCreditBytes) }

func (a *Auditor) scheduleTick() {
	delay := time.Duration((0.5 + a.random.Float64()) * float64(a.context.Config.GetBackgroundInterval()/ticksPerInterval))
	a.context.AfterCoarse(delay, func() {
		a.scheduleTick()
		a.addCredit(idleBytesPerSecond * delay.Seconds())
		a.recordSuspects()
		a.startDueRechecks()
		if !a.context.IsBetweenRounds() || len(a.context.Peers.List()) == 0 || !a.context.Load.TrySpendSpare(core.CostAudit) {
			return
		}
		if a.context.Now-a.forgottenAt >= forgetInterval {
			a.forgetOldEvidence()
		}
		a.probeMembers()
		a.recheckPeriodically()
		if a.running == nil && !a.context.IsTrafficLimited {
			a.startCheck()
		}
	})
}

// getCostBytes returns the cost of checking a custodian now.
func (a *Auditor) getCostBytes(id identity.NodeID) int {
	costBytes := requestBytes + a.context.Config.GetChunkBytes(1)
	if a.context.Peers.Get(id) == nil {
		costBytes += dialBytes
	}
	return costBytes
}

func (a *Auditor) chargeBytes(bytes int) {
	a.creditBytes -= float64(bytes)
	a.status.SpentBytes += int64(bytes)
}

// getAuditableRange leaves out the rounds from before this node joined, on
// which it has no verdict.
func (a *Auditor) getAuditableRange() (first, last round.Number) {
	return max(a.maintainer.GetFirstDurableRound(), a.backfiller.GetStatus().JoinedRound),
		coverage.GetLastSettledRound(a.context.Config.Interval, a.context.NewestRound, a.context.Now-a.context.NewestRoundSeenAt)
}
