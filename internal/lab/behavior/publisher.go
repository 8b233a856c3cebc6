package behavior

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// forgeryDelay lets the header reach all nodes before its false seal.
const forgeryDelay = time.Second

// Restriction describes the publisher's misbehavior in one round.
type Restriction struct {
	scenario.Round
	RecipientIDs []identity.NodeID
	// Seed determines the payload of an equivocation's second variant.
	Seed uint64
	// ReleaseAge, if positive, is how long ago an earlier process released the round.
	// Nothing of such a round leaves before it is revealed.
	ReleaseAge time.Duration
}

// ListRestrictions returns the restrictions of the rounds of plan that are not honest.
func ListRestrictions(plan *scenario.Plan) []Restriction {
	var restrictions []Restriction
	for _, planned := range plan.Rounds {
		if planned.Behavior != scenario.ReleaseHonest {
			restriction := Restriction{Round: planned, Seed: plan.Seed}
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
	// disclosedByHeader splits disclosed among the headers that terms released with this number.
	disclosedByHeader map[round.Hash]round.ColumnSet
	// requested has the columns that each peer asked for, and sampled those that a
	// starving publisher gave it outside Columns.
	requested, sampled map[identity.NodeID]round.ColumnSet
}

func newRestrictedRound(restriction Restriction) *restrictedRound {
	return &restrictedRound{
		Restriction: restriction, disclosedByHeader: map[round.Hash]round.ColumnSet{},
		requested: map[identity.NodeID]round.ColumnSet{}, sampled: map[identity.NodeID]round.ColumnSet{},
	}
}

type publisher struct {
	*protocol.Machine
	rounds       map[round.Number]*restrictedRound
	onDisclosure func(id round.ID, column int)
	pushes       *upload.Scheduler
	equivocator  *equivocator
	actions      []core.Action
	// dropped has a peer for each dropped chunk that the machine still awaits ChunkSent for.
	dropped []identity.NodeID
}

// WrapPublisher returns a stepper that drives the publisher's machine under
// restrictions. It calls onDisclosure, during Step, when the first chunk of a
// column of a restricted round leaves.
func WrapPublisher(machine *protocol.Machine, restrictions []Restriction, onDisclosure func(id round.ID, column int)) protocol.Stepper {
	machine.AddComponents(launchOperator{machine})
	if len(restrictions) == 0 {
		return machine
	}
	p := &publisher{Machine: machine, rounds: map[round.Number]*restrictedRound{}, onDisclosure: onDisclosure}
	p.pushes = upload.NewScheduler(machine.Context)
	p.equivocator = &equivocator{context: machine.Context, rounds: map[round.Number]Restriction{}}
	machine.AddComponents(p.pushes, p, p.equivocator)
	for _, restriction := range restrictions {
		if restriction.Behavior.IsRestricting() {
			p.rounds[restriction.Number] = newRestrictedRound(restriction)
		} else {
			p.equivocator.rounds[restriction.Number] = restriction
		}
	}
	return p
}

func (p *publisher) Step(clock core.Clock, event core.Event) []core.Action {
	clear(p.actions)
	p.actions = p.actions[:0]
	switch typed := event.(type) {
	case core.MessageReceived:
		p.recordRequests(typed)
		if p.hasFalseSeal(typed.Message) {
			event = core.TimerExpired{}
		}
	case publishing.QueueOpened:
		event = p.equivocator.wrapEncoder(typed)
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
	if state := p.rounds[number]; state != nil {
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
	// A later term may release the number again.
	state, rowCount := newRestrictedRound(p.rounds[released.Header.Number].Restriction), released.Header.RowCount()
	state.isReleased, state.releasedAt, p.rounds[state.Number] = true, p.Now, state
	if state.Behavior == scenario.ReleaseForge {
		p.After(forgeryDelay, func() { p.sendFalseSeal(released.Header.ID) })
	}
	for _, peer := range state.RecipientIDs {
		for stripe := range p.Config.CountStripes(rowCount) {
			for column := range state.Columns.All() {
				p.pushes.Enqueue(&upload.Item{Peer: peer, Chunk: released.Columns[column].Slice(p.Config.GetStripeRows(stripe, rowCount))})
			}
		}
	}
}

func (p *publisher) sendFalseSeal(id round.ID) {
	forged := seal.Sign(p.Config.Parameters, p.Config.PublisherPrivateKey, id, false)
	for _, peer := range p.Peers.List() {
		p.Send(peer.ID, &wire.Seals{Seals: forged[:]})
	}
}

// hasFalseSeal reports whether message returns a seal of sendFalseSeal. The machine needs no
// receipts, and would accept the round.
func (p *publisher) hasFalseSeal(message wire.Message) bool {
	seals, _ := message.(*wire.Seals)
	for encoded := range slices.Chunk(seals.GetSeals(), seal.Bytes) {
		if state := p.rounds[(*seal.Seal)(encoded).GetRound().Number]; state != nil && state.Behavior == scenario.ReleaseForge {
			return true
		}
	}
	return false
}

func (p *publisher) filterActions(actions []core.Action) {
	for _, action := range actions {
		switch typed := action.(type) {
		case core.SendChunk:
			chunk := typed.Chunk.Chunk()
			if !p.admitColumn(chunk.Round.Number, chunk.Column, typed.Peer) {
				p.dropped = append(p.dropped, typed.Peer)
				continue
			}
			p.reportDisclosure(chunk.Round, chunk.Column)
		case core.GossipColumn:
			if !p.admitColumn(typed.Header.Number, typed.Chunks[0].Chunk().Column, identity.NodeID{}) {
				continue
			}
			p.reportDisclosure(typed.Header.ID, typed.Chunks[0].Chunk().Column)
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
	isAllowed = isAllowed || state.isReleased && state.Behavior.IsStarving() && p.admitSample(state, column, peer)
	if isRevealed || isAllowed {
		state.disclosed.Add(column)
	}
	return isRevealed || isAllowed
}

// reportDisclosure calls onDisclosure once for each header and column of a restricted round.
func (p *publisher) reportDisclosure(id round.ID, column int) {
	state := p.rounds[id.Number]
	if state != nil && !state.disclosedByHeader[id.Hash].Has(column) {
		state.disclosedByHeader[id.Hash] = state.disclosedByHeader[id.Hash].Union(round.NewColumnSet(column))
		p.onDisclosure(id, column)
	}
}

// admitSample reports whether a column can be one of peer's samples, and if so counts it as one.
func (p *publisher) admitSample(state *restrictedRound, column int, peer identity.NodeID) bool {
	record, sampled := p.Directory.GetRecord(peer), state.sampled[peer].Union(round.NewColumnSet(column))
	if record == nil || record.Columns.Has(column) || !state.requested[peer].Has(column) || sampled.Len() > sampling.SampleCount {
		return false
	}
	state.sampled[peer] = sampled
	return true
}
