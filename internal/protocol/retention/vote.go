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
func (m *Maintainer) answerRequest(peer identity.NodeID) {
	if record := m.context.Directory.GetRecord(peer); !m.isLoaded || m.isLaunchPending() || record == nil || !record.IsPublisher {
		return
	}
	m.context.Send(peer, &wire.MarksReport{Rounds: m.getMarks().ListRounds()})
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
	knownFloor := round.Number(1)
	if known := m.getCommitted(); known != nil {
		knownFloor = known.GetNextFloor(m.context.Config.Parameters, marks.GetExpirableRound())
	}
	if areMarksKnown := marks.Implies(proposed.Retention.Marks); !areMarksKnown || floor > knownFloor {
		// This node may have missed the commit. A new publisher may lack its proof too.
		var preferred identity.NodeID
		if m.refusalCount++; m.refusalCount%2 == 1 {
			preferred = publisher
		}
		m.RequestProof(preferred)
		m.context.Send(publisher, &wire.MarksReport{Rounds: marks.ListRounds(), IsRefusal: !areMarksKnown})
		return false
	}
	m.refusalCount = 0
	if !m.isOverdue(proposed, knownFloor) {
		m.overdueCount = 0
	} else if proposed.Round.Number > m.overdueRound {
		m.overdueCount, m.overdueRound = m.overdueCount+1, proposed.Round.Number
	}
	return m.overdueCount <= maxOverdueCount || committed == nil || proposed.Round == committed.Round
}

// isOverdue reports whether proposed withholds a rise of the floor that the disks need. It does not suffice
// that this node knows a higher floor, because it may have stayed up while most voters were down.
func (m *Maintainer) isOverdue(proposed *checkpoint.Checkpoint, knownFloor round.Number) bool {
	windowRounds := m.context.Config.GetWindowRounds(proposed.Round.Number)
	lagRounds := windowRounds*lagStepCount/stepsPerWindow + maxOverdueCount
	return knownFloor > proposed.GetFloor()+lagRounds && proposed.Round.Number > proposed.GetFloor()+windowRounds+lagRounds
}
