package model

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// These deviations let a voter abandon its last vote on weaker evidence than a newer proof.
const (
	newTermKeepsPreviousVote deviation = "a new term need keep only the vote before the last"
	newestReportUnlocks      deviation = "another voter's newer vote replaces the last one"
	anyProofUnlocks          deviation = "an older proof replaces the last vote"
)

const maxHostileVoterCount = 4

// lockedVoter holds indexes of hostileSearch.checkpoints. Index 0 is committed from the start.
type lockedVoter struct {
	previous, signed, proven uint8
	// votes is the bitmap of all that the voter has signed.
	votes uint16
}

type hostileState [maxHostileVoterCount]lockedVoter

// hostileSearch needs no grants: the candidate can claim any higher term, which only restricts a voter.
type hostileSearch struct {
	voterCount int
	deviation  deviation
	// checkpoints has each term's proposals for no round, round 1, rounds 1 and 2, and round 2 after a gap.
	checkpoints []*checkpoint.Checkpoint
}

func newHostileSearch(voterCount, termCount int, tested deviation) *hostileSearch {
	s := &hostileSearch{voterCount: voterCount, deviation: tested}
	for term := range uint64(termCount) {
		for _, counted := range [][]round.Number{{}, {1}, {1, 2}, {2}} {
			contents := checkpoint.Contents{Term: round.Term{Counter: term + 1}, FirstRound: 1, FirstSealedRound: 1}
			for _, number := range counted {
				contents = contents.AddRound(round.ID{Number: number})
			}
			s.checkpoints = append(s.checkpoints, &checkpoint.Checkpoint{Contents: contents})
		}
	}
	return s
}

func (s *hostileSearch) listCommitted(current hostileState) []uint8 {
	committed := []uint8{0}
	for index := uint8(1); int(index) < len(s.checkpoints); index++ {
		voteCount := 0
		for _, signer := range current {
			voteCount += int(signer.votes >> index & 1)
		}
		if voteCount >= membership.GetQuorum(s.voterCount) {
			committed = append(committed, index)
		}
	}
	return committed
}

// listLocks returns the checkpoints of which a proposal of term must keep one.
func (s *hostileSearch) listLocks(current hostileState, signer lockedVoter, term round.Term) []*checkpoint.Checkpoint {
	signed, proven := s.checkpoints[signer.signed], s.checkpoints[signer.proven]
	locks := []*checkpoint.Checkpoint{checkpoint.SelectNewest(signed, proven)}
	switch {
	case signed.Term == term:
	case s.deviation == newTermKeepsPreviousVote:
		locks = append(locks, checkpoint.SelectNewest(s.checkpoints[signer.previous], proven))
	case s.deviation == anyProofUnlocks:
		locks = append(locks, proven)
	case s.deviation == newestReportUnlocks:
		for _, other := range current[:s.voterCount] {
			locks = append(locks, checkpoint.SelectNewest(locks[0], s.checkpoints[other.signed]))
		}
	}
	return locks
}

func (s *hostileSearch) visitSuccessors(current hostileState, visit func(hostileState)) {
	committed := s.listCommitted(current)
	for position, signer := range current[:s.voterCount] {
		for _, index := range committed {
			if s.checkpoints[index].IsNewerThan(s.checkpoints[signer.proven]) {
				next := current
				next[position].proven = index
				visit(next)
			}
		}
		for index, proposed := range s.checkpoints {
			canFollow := func(locked *checkpoint.Checkpoint) bool { return proposed.CanFollow(parameters, locked.Contents) }
			if proposed.IsNewerThan(s.checkpoints[signer.signed]) && slices.ContainsFunc(s.listLocks(current, signer, proposed.Term), canFollow) {
				next := current
				next[position].signed, next[position].votes = uint8(index), signer.votes|1<<index
				if s.deviation == newTermKeepsPreviousVote {
					next[position].previous = signer.signed
				}
				visit(next)
			}
		}
	}
}

func (s *hostileSearch) hasRetraction(current hostileState) bool {
	committed := s.listCommitted(current)
	for _, first := range committed {
		for _, second := range committed {
			if newer, older := s.checkpoints[first], s.checkpoints[second]; !older.IsNewerThan(newer) && !newer.Extends(parameters, older.Contents) {
				return true
			}
		}
	}
	return false
}

// findRetraction searches all states, up to the order of the voters.
func (s *hostileSearch) findRetraction() (isFound bool, stateCount int) {
	isVisited := map[hostileState]bool{{}: true}
	for queue := []hostileState{{}}; len(queue) > 0 && !isFound; queue = queue[1:] {
		s.visitSuccessors(queue[0], func(next hostileState) {
			slices.SortFunc(next[:s.voterCount], func(a, b lockedVoter) int {
				return cmp.Or(cmp.Compare(a.votes, b.votes), cmp.Compare(a.proven, b.proven))
			})
			if !isVisited[next] {
				isVisited[next], queue, isFound = true, append(queue, next), isFound || s.hasRetraction(next)
			}
		})
	}
	return isFound, len(isVisited)
}

func TestHostileCandidateRetractsNothing(t *testing.T) {
	t.Parallel()
	for voterCount, termCount := range map[int]int{2: 3, 3: 2, 4: 2} {
		isFound, stateCount := newHostileSearch(voterCount, termCount, "").findRetraction()
		t.Logf("%d voters, %d terms: %d states", voterCount, termCount, stateCount)
		require.False(t, isFound)
	}
}

func TestHostileCandidateExploitsEveryWeakerLock(t *testing.T) {
	for _, tested := range []deviation{newTermKeepsPreviousVote, newestReportUnlocks, anyProofUnlocks} {
		isFound, _ := newHostileSearch(3, 2, tested).findRetraction()
		require.True(t, isFound, tested)
	}
}
