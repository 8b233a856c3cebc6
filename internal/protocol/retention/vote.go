package retention

import (
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// maxOverdueCount checkpoints in a row may add rounds while the floor is overdue. An honest publisher needs three.
const maxOverdueCount = 32

// voteState is what a Keeper remembers of the proposals of one configuration version.
type voteState struct {
	refusalCount int
	// overdueCount counts the consecutive proposals with an overdue floor. overdueRound is that of the last one.
	overdueCount int
	overdueRound round.Number
}

// getMarks returns the highest marks that this node knows to be true.
func (k *Keeper) getMarks() checkpoint.Marks {
	k.updateAges()
	return k.state.Ages.getMarks().Merge(k.getCommitted().GetMarks())
}

// answerRequest also fetches a proof for the newest rounds, since a publisher sends each proof to only some voters.
func (k *Keeper) answerRequest(peer identity.NodeID) {
	if record := k.context.Directory.GetRecord(peer); !k.isLoaded || k.isLaunchPending() || record == nil || !record.IsPublisher {
		return
	}
	k.context.Send(peer, &wire.MarksReport{Rounds: k.getMarks().ListRounds()})
	if k.state.Ages.getNewestRound() < k.context.NewestRound {
		k.context.Notify(core.ProofNeeded{})
	}
}

// AllowsVote implements election.VoteCondition.
func (k *Keeper) AllowsVote(publisher identity.NodeID, proposed *checkpoint.Checkpoint, committed *checkpoint.Contents) bool {
	marks, floor := k.getMarks(), proposed.GetFloor()
	if floor > max(1, proposed.Round.Number) {
		return false
	}
	knownFloor := max(marks.GetExpirableRound()+1, k.getCommitted().GetFloor())
	if areMarksKnown := marks.Implies(proposed.Retention.Marks); !areMarksKnown || floor > knownFloor {
		// This node may have missed the commit. A new publisher may lack its proof too.
		var needed core.ProofNeeded
		if k.refusalCount++; k.refusalCount%2 == 1 {
			needed.Peer = publisher
		}
		k.context.Notify(needed)
		k.context.Send(publisher, &wire.MarksReport{Rounds: marks.ListRounds(), IsRefusal: !areMarksKnown})
		return false
	}
	k.refusalCount = 0
	if !k.isOverdue(proposed, knownFloor) {
		k.overdueCount = 0
	} else if proposed.Round.Number > k.overdueRound {
		k.overdueCount, k.overdueRound = k.overdueCount+1, proposed.Round.Number
	}
	return k.overdueCount <= maxOverdueCount || committed == nil || proposed.Round == committed.Round
}

// isOverdue reports whether proposed withholds a rise of the floor that the disks need. It does not suffice
// that this node knows a higher floor, because it may have stayed up while most voters were down.
func (k *Keeper) isOverdue(proposed *checkpoint.Checkpoint, knownFloor round.Number) bool {
	windowRounds := k.context.Config.GetWindowRounds(proposed.Round.Number)
	lagRounds := windowRounds*lagStepCount/stepsPerWindow + maxOverdueCount
	return knownFloor > proposed.GetFloor()+lagRounds && proposed.Round.Number > proposed.GetFloor()+windowRounds+lagRounds
}
