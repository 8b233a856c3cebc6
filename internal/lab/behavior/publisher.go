package behavior

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// Restriction limits what leaves the publisher in one round.
type Restriction struct {
	scenario.Round
	RecipientIDs []identity.NodeID
	// ReleaseAge, if positive, is how long ago an earlier process released the round.
	// Nothing of such a round leaves before it is revealed.
	ReleaseAge time.Duration
}

// ListRestrictions returns the restrictions of the rounds that plan withholds.
// Equivocation needs none: the driver releases both variants.
func ListRestrictions(plan *scenario.Plan) []Restriction {
	var restrictions []Restriction
	for _, planned := range plan.Rounds {
		if planned.Behavior == scenario.ReleaseWithhold || planned.Behavior == scenario.ReleaseSelective {
			restriction := Restriction{Round: planned}
			for _, index := range planned.Recipients {
				restriction.RecipientIDs = append(restriction.RecipientIDs, plan.Nodes[index].ID)
			}
			restrictions = append(restrictions, restriction)
		}
	}
	return restrictions
}

type restrictedRound struct {
	Restriction
	isReleased bool
	releasedAt time.Duration
	disclosed  round.ColumnSet
	// requested has the columns that each peer asked a selective publisher for.
	requested map[identity.NodeID]round.ColumnSet
}

type publisher struct {
	*protocol.Machine
	rounds       map[round.Number]*restrictedRound
	onDisclosure func(number round.Number, column int)
	pushes       *upload.Scheduler
	actions      []core.Action
	// dropped has a peer for each dropped chunk that the machine still awaits ChunkSent for.
	dropped []identity.NodeID
}

// WrapPublisher returns a stepper that drives the publisher's machine under
// restrictions. It calls onDisclosure, during Step, when the first chunk of a
// column of a restricted round leaves.
func WrapPublisher(machine *protocol.Machine, restrictions []Restriction, onDisclosure func(number round.Number, column int)) protocol.Stepper {
	if len(restrictions) == 0 {
		return machine
	}
	p := &publisher{Machine: machine, rounds: map[round.Number]*restrictedRound{}, onDisclosure: onDisclosure}
	p.pushes = upload.NewScheduler(machine.Context)
	machine.AddComponents(p.pushes, p)
	for _, restriction := range restrictions {
		p.rounds[restriction.Number] = &restrictedRound{Restriction: restriction, requested: map[identity.NodeID]round.ColumnSet{}}
	}
	return p
}

func (p *publisher) Step(clock core.Clock, event core.Event) []core.Action {
	clear(p.actions)
	p.actions = p.actions[:0]
	if received, ok := event.(core.MessageReceived); ok {
		p.recordRequests(received)
	}
	p.filterActions(p.Machine.Step(clock, event))
	for len(p.dropped) > 0 {
		peer := p.dropped[0]
		p.dropped = p.dropped[1:]
		p.filterActions(p.Machine.Step(clock, core.ChunkSent{Peer: peer}))
	}
	return p.actions
}

func (p *publisher) recordRequests(received core.MessageReceived) {
	var number round.Number
	var columns round.ColumnSet
	switch message := received.Message.(type) {
	case *wire.ColumnsRequest:
		number, columns = message.FirstRound, round.DecodeColumnSet(message.Columns)
	case *wire.ChunkControl:
		number = message.Round
		for _, chunkIndex := range slices.Concat(message.Reserve, message.Request) {
			columns.Add(int(chunkIndex % round.ColumnCount))
		}
	}
	if state := p.rounds[number]; state != nil && state.Behavior == scenario.ReleaseSelective {
		state.requested[received.Peer] = state.requested[received.Peer].Union(columns)
	}
}

// HandleEvent implements core.Component. At a release it queues the released
// columns for each recipient, stripe by stripe.
func (p *publisher) HandleEvent(event core.Event) {
	if _, isStart := event.(core.Started); isStart {
		for _, state := range p.rounds {
			state.releasedAt = p.Now - state.ReleaseAge
		}
	}
	released, isRelease := event.(core.RoundReleased)
	if !isRelease || p.rounds[released.Header.Number] == nil {
		return
	}
	state, rowCount := p.rounds[released.Header.Number], released.Header.RowCount()
	state.isReleased, state.releasedAt = true, p.Now
	for _, peer := range state.RecipientIDs {
		for stripe := range p.Config.CountStripes(rowCount) {
			for column := range state.Columns.All() {
				p.pushes.Enqueue(&upload.Item{Peer: peer, Chunk: released.Columns[column].Slice(p.Config.GetStripeRows(stripe, rowCount))})
			}
		}
	}
}

func (p *publisher) filterActions(actions []core.Action) {
	for _, action := range actions {
		switch typed := action.(type) {
		case core.SendChunk:
			if chunk := typed.Chunk.Chunk(); !p.admitColumn(chunk.Round.Number, chunk.Column, typed.Peer) {
				p.dropped = append(p.dropped, typed.Peer)
				continue
			}
		case core.GossipColumn:
			if !p.admitColumn(typed.Header.Number, typed.Chunks[0].Chunk().Column, identity.NodeID{}) {
				continue
			}
		case core.Send:
			// Reporting success for a dropped column would prove the misbehavior.
			if result, ok := typed.Message.(*wire.ColumnResult); ok && result.Status == wire.ColumnStatus_COLUMN_STATUS_SERVED &&
				!p.admitColumn(result.Round, int(result.Column), typed.Peer) {
				result.Status = wire.ColumnStatus_COLUMN_STATUS_BACKFILLING
			}
		}
		p.actions = append(p.actions, action)
	}
}

// admitColumn reports whether a column may go to peer, and if so discloses it.
func (p *publisher) admitColumn(number round.Number, column int, peer identity.NodeID) bool {
	state := p.rounds[number]
	if state == nil {
		return true
	}
	age := p.Now - state.releasedAt
	isRevealed := (state.isReleased || state.ReleaseAge > 0) && state.RevealAfter > 0 && age >= state.RevealAfter
	isAllowed := state.isReleased && state.Columns.Has(column) &&
		(state.disclosed.Has(column) || state.disclosed.Len() < state.ColumnLimit) &&
		(len(state.RecipientIDs) == 0 || slices.Contains(state.RecipientIDs, peer)) &&
		(state.Behavior != scenario.ReleaseSelective || state.requested[peer].Has(column))
	if (isRevealed || isAllowed) && !state.disclosed.Has(column) {
		state.disclosed.Add(column)
		p.onDisclosure(number, column)
	}
	return isRevealed || isAllowed
}
