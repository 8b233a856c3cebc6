// Package witness asks the custodians of a round whether they store it. A seal is only the
// publisher's word, and so are samples that the publisher supplies, so a verdict needs this too.
//
// A round is confirmed once 64 columns each have enough witnesses: half as many as the column has
// ordinary custodians, at least one and at most maxWitnessCount. Any custodian is a witness, the node
// itself included. A true seal implies that many, and backfill restores them after half of the custodians fail.
// A large network also needs a survey of random ordinary members, which a few false witnesses cannot pass.
// In any other network, the witnesses must be most of the column's custodians that the node is connected to.
package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// minTimeout is the timeout of a poll's first attempt. It doubles up to a quarter of an interval.
	minTimeout = 500 * time.Millisecond
	// maxAttemptCount bounds the attempts in progress. The first one for the newest round may exceed it.
	maxAttemptCount = 16
)

// Poller runs a poll for each round that awaits its witnesses.
type Poller struct {
	context     *core.Context
	isAwaited   func(round.ID) bool
	onConfirmed func(round.ID)
	polls       map[round.ID]*poll
	// byRequestID holds the polls that have counted their missing witnesses, and so can take replies.
	byRequestID map[uint64]*poll
	isConfirmed map[round.ID]bool
	// due holds the polls whose next attempt waits for attemptCount to fall, the next one first.
	due          []*poll
	attemptCount int
	// unansweredCounts holds each connected peer's requests without a reply, also those of ended polls.
	unansweredCounts map[identity.NodeID]int
	getJoinedRound   func() round.Number
}

// NewPoller returns a poller that calls onConfirmed when a poll succeeds, but never from within StartPoll.
// After a failed attempt, it ends a poll unless isAwaited returns true.
func NewPoller(context *core.Context, isAwaited func(round.ID) bool, onConfirmed func(round.ID), getJoinedRound func() round.Number) *Poller {
	return &Poller{
		context: context, isAwaited: isAwaited, onConfirmed: onConfirmed, getJoinedRound: getJoinedRound,
		polls: map[round.ID]*poll{}, byRequestID: map[uint64]*poll{}, isConfirmed: map[round.ID]bool{},
		unansweredCounts: map[identity.NodeID]int{},
	}
}

// IsConfirmed reports whether the poll of round id has succeeded.
func (p *Poller) IsConfirmed(id round.ID) bool { return p.isConfirmed[id] }

// StartPoll starts the poll of round id, unless it is running or has succeeded.
func (p *Poller) StartPoll(id round.ID) {
	if p.polls[id] != nil || p.isConfirmed[id] {
		return
	}
	started := newPoll(p.context, id)
	p.polls[id] = started
	p.context.After(0, func() {
		if id.Number >= p.context.GetChainHeight() {
			p.startAttempt(started)
		} else {
			p.due = slices.Insert(p.due, 0, started)
		}
		p.startDueAttempts()
	})
}

// RemoveRound forgets round id.
func (p *Poller) RemoveRound(id round.ID) {
	delete(p.isConfirmed, id)
	if removed := p.polls[id]; removed != nil {
		delete(p.polls, id)
		delete(p.byRequestID, removed.requestID)
		if removed.timer.IsPending() {
			removed.timer.Stop()
			p.attemptCount--
		}
	}
}

// RemoveRoundsBelow forgets the rounds with a lower number than floor.
func (p *Poller) RemoveRoundsBelow(floor round.Number) {
	maps.DeleteFunc(p.isConfirmed, func(id round.ID, _ bool) bool { return id.Number < floor })
	for id := range p.polls {
		if id.Number < floor {
			p.RemoveRound(id)
		}
	}
	p.startDueAttempts()
}

// HandleEvent takes the replies to the polls' requests.
func (p *Poller) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.MessageReceived:
		if reply, isReply := event.Message.(*wire.InventoryReply); isReply {
			p.handleReply(event.Peer, reply)
		}
	case core.PeerDisconnected:
		delete(p.unansweredCounts, event.Peer)
	}
}

func (p *Poller) handleReply(sender identity.NodeID, reply *wire.InventoryReply) {
	if p.unansweredCounts[sender] > 0 {
		p.unansweredCounts[sender]--
	}
	if answered := p.byRequestID[reply.RequestId]; answered != nil {
		reliesOnHubs := !answered.isHubLate && len(answered.requestCounts) <= maxWitnessCount
		answered.addReply(sender, reply)
		if !p.finishIfConfirmed(answered) && reliesOnHubs && answered.isHubLate {
			answered.askCustodians(p.unansweredCounts)
		}
		p.startDueAttempts()
	}
}

func (p *Poller) startDueAttempts() {
	for len(p.due) > 0 && p.attemptCount < maxAttemptCount {
		next := p.due[0]
		p.due = p.due[1:]
		p.startAttempt(next)
	}
}

func (p *Poller) startAttempt(current *poll) {
	if p.polls[current.id] != current {
		return
	}
	current.isBeforeJoining = current.id.Number < p.getJoinedRound()
	if current.countMissing(); p.finishIfConfirmed(current) {
		return
	}
	context := p.context
	p.byRequestID[current.requestID] = current
	current.askCustodians(p.unansweredCounts)
	current.surveyMembers(p.unansweredCounts)
	current.timeout = max(minTimeout, min(2*current.timeout, context.Config.Interval/4))
	p.attemptCount++
	current.startedAttemptCount++
	current.timer = context.After(current.timeout+context.Peers.GetQueueingDelay()+context.GetRequestDelay(), func() {
		p.attemptCount--
		if p.isAwaited(current.id) {
			p.due = append(p.due, current)
		} else {
			p.RemoveRound(current.id)
		}
		p.startDueAttempts()
	})
}

func (p *Poller) finishIfConfirmed(current *poll) (isConfirmed bool) {
	if !current.missing.isSatisfied() || !current.isSurveySatisfied() {
		return false
	}
	p.RemoveRound(current.id)
	p.isConfirmed[current.id] = true
	p.onConfirmed(current.id)
	return true
}
