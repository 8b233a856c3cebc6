package retention

import (
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// maxOverdueCount checkpoints in a row may add rounds while the floor is overdue. An honest publisher needs three.
const maxOverdueCount = 32

// voteState is what a Maintainer remembers of the proposals of one configuration version.
type voteState struct {
	refusalCount int
	// overdueCount counts the consecutive proposals with an overdue floor. overdueRound is that of the last one.
	overdueCount int
	overdueRound round.Number
}

// getMarks returns the highest marks that this node knows to be true.
func (m *Maintainer) getMarks() checkpoint.Marks {
	m.updateAges()
	return m.state.Ages.getMarks().Merge(m.getCommitted().GetMarks())
}

// answerRequest also fetches a proof for the newest rounds, since a publisher sends each proof to only some voters.
func (m *Maintainer) answerRequest(peer identity.NodeID, request *wire.MarksRequest) {
	if record := m.context.Directory.GetRecord(peer); !m.isLoaded || m.isLaunchPending() || record == nil || !record.IsPublisher {
		return
	}
	m.context.Send(peer, &wire.MarksReport{Rounds: m.getMarks().ListRounds(), PrunedRound: m.getPrunedRound()})
	m.checkPrunedRound(request.PrunedRound)
	if m.state.Ages.getNewestRound() < m.context.NewestRound {
		m.RequestProof(identity.NodeID{})
	}
}

// AllowsVote implements election.VoteCondition.
func (m *Maintainer) AllowsVote(publisher identity.NodeID, proposed *checkpoint.Checkpoint, committed *checkpoint.Contents) bool {
	marks, floor := m.getMarks(), proposed.GetFloor()
	if floor > max(1, proposed.Round.Number) {
		return false
	}
	// Ages say nothing about gaps, so a floor also needs the proof of the rounds below it.
	if areMarksKnown := marks.Implies(proposed.Retention.Marks); !areMarksKnown || floor > m.getNextFloor(marks.GetExpirableRound()) {
		// This node may have missed the commit. A new publisher may lack its proof too.
		var preferred identity.NodeID
		if m.refusalCount++; m.refusalCount%2 == 1 {
			preferred = publisher
		}
		m.RequestProof(preferred)
		m.pollIfBehind(proposed.Retention.Marks)
		m.context.Send(publisher, &wire.MarksReport{Rounds: marks.ListRounds(), IsRefusal: !areMarksKnown, PrunedRound: m.getPrunedRound()})
		return false
	}
	m.refusalCount = 0
	if !m.isWithheld(proposed, marks.GetExpirableRound()) {
		m.overdueCount = 0
	} else if proposed.Round.Number > m.overdueRound {
		m.overdueCount, m.overdueRound = m.overdueCount+1, proposed.Round.Number
	}
	// The first checkpoint of a term cannot raise the floor, and no later one can be proposed without it.
	return m.overdueCount <= maxOverdueCount || committed == nil || proposed.Term != committed.Term || proposed.Round == committed.Round
}

// getNextFloor returns the highest floor that may follow this node's proof if the rounds up to expirable are a window old.
func (m *Maintainer) getNextFloor(expirable round.Number) round.Number {
	if known := m.getCommitted(); known != nil {
		return known.GetNextFloor(m.context.Config.Parameters, expirable)
	}
	return 1
}

// isWithheld reports whether proposed provably withholds a rise of the floor that the disks need. ownExpirable, the
// round that this node knows to be a window old, proves nothing, because most voters may have been down meanwhile.
// It is only a reason to ask them.
func (m *Maintainer) isWithheld(proposed *checkpoint.Checkpoint, ownExpirable round.Number) bool {
	windowRounds := m.context.Config.GetWindowRounds(proposed.Round.Number)
	lagRounds, floor := windowRounds*lagStepCount/stepsPerWindow+maxOverdueCount, proposed.GetFloor()
	if proposed.Round.Number <= floor+windowRounds+lagRounds || m.getNextFloor(ownExpirable) <= floor+lagRounds {
		return false
	}
	m.isPollDue = true
	// The floor can follow the proposed marks only in the next checkpoint.
	return m.getNextFloor(m.getCommitted().GetMarks().GetExpirableRound()) > floor+lagRounds ||
		m.getNextFloor(m.quorumExpirable) > max(floor, proposed.Retention.Marks.GetExpirableRound()+1)+lagRounds
}
