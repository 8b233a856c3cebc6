package retention

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

const (
	// scrubsPerInterval rounds are read back in each interval, while one is added,
	// so a pass takes a third of the retention window.
	scrubsPerInterval = 4
	// A custodian can know a higher floor than this node. It is ahead by less than
	// expiryMarginSteps, and by the floorDelayIntervals in which marks become a floor and spread.
	expiryMarginSteps, floorDelayIntervals = 2 * stepsPerMark, 4
	// lagStepCount is the disagreement between a checkpoint and this node that no honest delay explains.
	lagStepCount = stepsPerWindow / 8
)

// RoundsPruned is a notice that Status.OldestRound has risen.
type RoundsPruned struct{ core.EventMarker }

// Status describes pruning and scrubbing since the start.
type Status struct {
	// OldestRound is the lowest round that is not pruned.
	OldestRound round.Number
	// PruneError is the error of the last attempt to prune, or nil.
	PruneError error
}

// Maintainer is the component that measures the ages of rounds, prunes and scrubs.
type Maintainer struct {
	// RequestProof is certification.ProofRetainer.RequestNewerProof.
	RequestProof func(preferred identity.NodeID)

	context *core.Context
	syncer  *headers.Syncer
	status  Status
	// state is valid as of updatedAt, a result of readUptimeClock, and empty until isLoaded is set.
	state     state
	updatedAt time.Duration
	isLoaded  bool
	// wallOrigin is the wall time at which core.Clock.Now was 0, as of updatedAt.
	wallOrigin time.Time
	// committedRound is the round of the last checkpoint that state reflects.
	committedRound round.Number
	// base is checkpoint.GetBase of the configuration.
	base *checkpoint.Checkpoint

	pruner
	voteState
	poller
	verdictCheck
	scrubCursor round.Number
	// dueScrubCount rounds are still to be read for the past periods.
	dueScrubCount int
	isScrubbing   bool
}

// NewMaintainer returns a maintainer that starts work with core.Started.
func NewMaintainer(context *core.Context, initial core.InitialState, syncer *headers.Syncer) *Maintainer {
	return &Maintainer{context: context, syncer: syncer, status: Status{OldestRound: max(1, initial.OldestRound)}}
}

// GetStatus returns the state of pruning and scrubbing.
func (m *Maintainer) GetStatus() Status { return m.status }

// GetFirstDurableRound returns the lowest round that no honest custodian can have pruned yet.
func (m *Maintainer) GetFirstDurableRound() round.Number {
	m.updateAges()
	delayStepCount := int(floorDelayIntervals * m.context.Config.Interval / getStepDuration(m.state.Window))
	return max(m.syncer.GetFloorRound(), m.state.Ages.getRound(max(0, stepsPerWindow-expiryMarginSteps-delayStepCount))+1)
}

// HandleEvent implements core.Component.
func (m *Maintainer) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		m.start()
	case core.ConfigurationChanged:
		m.base, m.voteState = checkpoint.GetBase(event.Config.Network), voteState{}
		m.applyBase()
		m.maintainStore()
	case core.CheckpointLearned:
		m.updateAges()
		m.checkVerdicts()
		m.pruneIfDue()
		m.adoptAges()
		m.startPollIfDue()
	case core.RoundAccepted:
		m.recordAcceptance(event.Header.Number)
	case core.PeerConnected:
		m.requestAges(event.Peer)
	case core.HeaderVerified:
		m.recordRelease(event.Header)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.ChainHead:
			m.compareFloors(event.Peer, message.Floor)
		case *wire.HeadersReply:
			m.compareFloors(event.Peer, message.OldestRound)
		case *wire.MarksRequest:
			m.answerRequest(event.Peer, message)
		case *wire.AgesRequest:
			m.sendAges(event.Peer)
		case *wire.AgesReport:
			m.handleAges(event.Peer, message)
		}
	}
}

func (m *Maintainer) start() {
	file := m.context.Config.Network
	m.state, m.base, m.updatedAt = newState(file), checkpoint.GetBase(file), m.readUptimeClock()
	m.wallOrigin = m.getWallOrigin()
	var stored state
	m.context.RunFunction(core.QueueScrub, func(resources core.Resources) { stored = readState(resources.Store, file) }, func() {
		m.state, m.isLoaded = stored, true
		// Within its first step, a node has too little to regain.
		m.isPollDue = stored.Uptime >= getStepDuration(stored.Window)
		m.applyBase()
		m.maintainStore()
		m.checkVerdicts()
		m.startPollIfDue()
	})
	// A random start covers all rounds even if the node restarts often.
	m.scrubCursor = m.status.OldestRound + m.context.Random.Uint64N(max(m.context.NewestRound, m.status.OldestRound)-m.status.OldestRound+1)
	m.context.Repeat(func() time.Duration { return m.context.Config.Interval }, func() {
		m.maintainStore()
		m.checkVerdicts()
		m.startPollIfDue()
	})
	m.context.Repeat(m.getScrubPeriod, func() {
		m.dueScrubCount = min(m.dueScrubCount+1, scrubsPerInterval)
		m.scrubNextRound()
	})
}

// getCommitted returns the newest checkpoint that a proof or the configuration commits, or nil.
func (m *Maintainer) getCommitted() *checkpoint.Checkpoint {
	return checkpoint.SelectNewest(getProven(m.context), m.base)
}

// getProven returns the checkpoint of the node's proof, or nil.
func getProven(context *core.Context) *checkpoint.Checkpoint {
	proven := context.Proof.GetCheckpoint()
	if proven != nil && proven.IsReplaced(context.Config.Network) { // The proof's retainer has yet to see the new base.
		return nil
	}
	return proven
}

// GetFloor returns the floor that this node may prune by.
func (m *Maintainer) GetFloor() round.Number {
	if committed := m.getCommitted(); !committed.PrecedesLaunch(m.context.Config.Parameters) {
		return committed.GetFloor()
	}
	return 1
}

// readUptimeClock returns the monotonic time without what it has gained by slewing. The result never falls.
func (m *Maintainer) readUptimeClock() time.Duration {
	return max(m.updatedAt, m.context.Now-m.context.Slew)
}

// getWallOrigin returns a time that rises by the length of a suspension, which the monotonic clock omits.
func (m *Maintainer) getWallOrigin() time.Time { return m.context.Wall.Round(0).Add(-m.context.Now) }

// updateAges adds the elapsed time to the state, and then what is known to be committed now.
// A vote does not count, because a publisher can make single voters sign numbers that it later uses again.
func (m *Maintainer) updateAges() {
	now, wallOrigin := m.readUptimeClock(), m.getWallOrigin()
	m.state.advanceUptime(now - m.updatedAt)
	m.isPollDue = m.isPollDue || wallOrigin.Sub(m.wallOrigin) > minSuspension && m.state.Ages.getRound(0) > 0
	m.updatedAt, m.wallOrigin = now, wallOrigin
	if committed := m.getCommitted(); committed != nil && !committed.PrecedesLaunch(m.context.Config.Parameters) {
		// Restored disks can make the voters retract rounds without a base or a launch.
		if committed.Round.Number < m.committedRound {
			m.state.Ages.truncate(committed.Round.Number)
			m.checkedRound = 0
		}
		m.committedRound = committed.Round.Number
		m.pollIfBehind(committed.Retention.Marks)
		m.state.Ages.addRound(min(committed.Round.Number, m.checkedRound), 0)
		m.state.Ages.addMarks(committed.Retention.Marks)
	}
}

// recordRelease adds a header to the guard if it has just been released. A stale peer's
// header can be the newest here too, and would keep expired rounds.
func (m *Maintainer) recordRelease(header *round.Header) {
	wall, window := m.context.Wall.Round(0), m.state.Window
	if header == m.context.NewestHeader && wall.Sub(header.ReleasedAt).Abs() <= max(window/releasesPerWindow, m.context.Config.Interval) {
		uptime := m.state.Uptime + m.readUptimeClock() - m.updatedAt
		m.state.Guard = m.state.Guard.addRelease(release{Round: header.Number, Wall: wall, Uptime: uptime}, window)
	}
}

// compareFloors asks a member for the proof of the floor that it claims, if that is news.
func (m *Maintainer) compareFloors(peer identity.NodeID, claimed round.Number) {
	if claimed > m.GetFloor() && m.context.Directory.GetRecord(peer) != nil {
		m.RequestProof(peer)
	}
}

// ListProblems implements health.Reporter.
func (m *Maintainer) ListProblems() (problems []health.Problem) {
	minAge := m.state.Window - lagStepCount*getStepDuration(m.state.Window)
	floor, recent := m.GetFloor(), m.state.Guard.dropOlderThan(minAge, m.context.Wall.Round(0), m.state.Uptime)
	if first := recent.getFirstRound(); first < floor {
		problems = append(problems, health.WrongFloor.NewProblem(
			"The voters have declared the rounds before %d expired, but this node saw the release of round %d within the retention window. It keeps those rounds.",
			floor, first))
	}
	if m.overdueCount > maxOverdueCount {
		problems = append(problems, health.WrongFloor.NewProblem(
			"The publisher keeps the retention floor at round %d, although a quorum of the voters knows far later rounds to be a window old. This node votes for no new round until it rises.",
			floor).WithRemedy("Tell the cooperative, which must replace that publisher and rotate the publisher key."))
	}
	return append(problems, m.listHoldProblems()...)
}
