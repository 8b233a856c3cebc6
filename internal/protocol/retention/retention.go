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

// Keeper is the component that measures the ages of rounds, prunes and scrubs.
type Keeper struct {
	context *core.Context
	syncer  *headers.Syncer
	status  Status
	// state is valid as of updatedAt, and empty until isLoaded is set.
	state     state
	updatedAt time.Duration
	isLoaded  bool
	// base is checkpoint.GetBase of the configuration.
	base *checkpoint.Checkpoint

	pruner
	voteState
	scrubCursor round.Number
	isScrubbing bool
}

// NewKeeper returns a keeper that starts work with core.Started.
func NewKeeper(context *core.Context, initial core.InitialState, syncer *headers.Syncer) *Keeper {
	return &Keeper{context: context, syncer: syncer, status: Status{OldestRound: max(1, initial.OldestRound)}}
}

// GetStatus returns the state of pruning and scrubbing.
func (k *Keeper) GetStatus() Status { return k.status }

// GetFirstDurableRound returns the lowest round that no honest custodian can have pruned yet.
func (k *Keeper) GetFirstDurableRound() round.Number {
	k.updateAges()
	delayStepCount := int(floorDelayIntervals * k.context.Config.Interval / getStepDuration(k.state.Window))
	return max(k.syncer.GetFloorRound(), k.state.Ages.getRound(max(0, stepsPerWindow-expiryMarginSteps-delayStepCount))+1)
}

// HandleEvent implements core.Component.
func (k *Keeper) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		k.start()
	case core.ConfigurationChanged:
		k.base, k.voteState = checkpoint.GetBase(event.Config.Network), voteState{}
		k.applyBase()
		k.maintainStore()
	case core.CheckpointLearned:
		k.updateAges()
		k.pruneIfDue()
	case core.HeaderVerified:
		k.recordRelease(event.Header)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.ChainHead:
			k.compareFloors(event.Peer, message.Floor)
		case *wire.HeadersReply:
			k.compareFloors(event.Peer, message.OldestRound)
		case *wire.MarksRequest:
			k.answerRequest(event.Peer)
		}
	}
}

func (k *Keeper) start() {
	file, wall := k.context.Config.Network, k.context.Wall.Round(0)
	k.state, k.base, k.updatedAt = newState(file), checkpoint.GetBase(file), k.context.Now
	var stored state
	k.context.RunFunction(core.QueueScrub, func(resources core.Resources) { stored = readState(resources.Store, file, wall) }, func() {
		k.state, k.isLoaded = stored, true
		k.applyBase()
		k.maintainStore()
	})
	// A random start covers all rounds even if the node restarts often.
	k.scrubCursor = k.status.OldestRound + k.context.Random.Uint64N(max(k.context.NewestRound, k.status.OldestRound)-k.status.OldestRound+1)
	k.context.Repeat(func() time.Duration { return k.context.Config.Interval }, k.maintainStore)
	k.context.Repeat(func() time.Duration { return k.context.Config.Interval / scrubsPerInterval }, k.scrubNextRound)
}

// getCommitted returns the newest checkpoint that a proof or the configuration commits, or nil.
func (k *Keeper) getCommitted() *checkpoint.Checkpoint {
	proven := k.context.Proof.GetCheckpoint()
	if proven != nil && proven.IsReplaced(k.context.Config.Network) { // The proof's keeper has yet to see the new base.
		proven = nil
	}
	return checkpoint.SelectNewest(proven, k.base)
}

// getFloor returns the floor that this node may prune by.
func (k *Keeper) getFloor() round.Number {
	if committed := k.getCommitted(); !committed.PrecedesLaunch(k.context.Config.Parameters) {
		return committed.GetFloor()
	}
	return 1
}

// updateAges adds the elapsed time to the state, and then what is known to be committed now.
// A vote does not count, because a publisher can make single voters sign numbers that it later uses again.
func (k *Keeper) updateAges() {
	k.state.advanceUptime(k.context.Now - k.updatedAt)
	k.updatedAt = k.context.Now
	if committed := k.getCommitted(); committed != nil && !committed.PrecedesLaunch(k.context.Config.Parameters) {
		k.state.Ages.addRound(committed.Round.Number, 0)
		k.state.Ages.addMarks(committed.Retention.Marks)
	}
}

// recordRelease adds a header to the guard if it has just been released. A stale peer's
// header can be the newest here too, and would keep expired rounds.
func (k *Keeper) recordRelease(header *round.Header) {
	wall, window := k.context.Wall.Round(0), k.state.Window
	if header == k.context.NewestHeader && wall.Sub(header.ReleasedAt).Abs() <= max(window/releasesPerWindow, k.context.Config.Interval) {
		uptime := k.state.Uptime + k.context.Now - k.updatedAt
		k.state.Guard = k.state.Guard.addRelease(release{Round: header.Number, Wall: wall, Uptime: uptime}, window)
	}
}

// compareFloors asks a member for the proof of the floor that it claims, if that is news.
func (k *Keeper) compareFloors(peer identity.NodeID, claimed round.Number) {
	if claimed > k.getFloor() && k.context.Directory.GetRecord(peer) != nil {
		k.context.Notify(core.ProofNeeded{Peer: peer})
	}
}

// ListProblems implements health.Reporter.
func (k *Keeper) ListProblems() (problems []health.Problem) {
	minAge := k.state.Window - lagStepCount*getStepDuration(k.state.Window)
	floor, recent := k.getFloor(), k.state.Guard.dropOlderThan(minAge, k.context.Wall.Round(0), k.state.Uptime)
	if first := recent.getFirstRound(); first < floor {
		problems = append(problems, health.WrongFloor.NewProblem(
			"The voters have declared the rounds before %d expired, but this node saw the release of round %d within the retention window. It keeps those rounds.",
			floor, first))
	}
	if k.overdueCount > maxOverdueCount {
		problems = append(problems, health.WrongFloor.NewProblem(
			"The publisher keeps the retention floor at round %d, although far later rounds are a window old. This node votes for no new round until it rises.",
			floor).WithRemedy("Tell the cooperative, which must replace that publisher and rotate the publisher key."))
	}
	return problems
}
