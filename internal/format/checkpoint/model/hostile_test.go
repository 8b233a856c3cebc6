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

// These deviations let a voter that has lost its disk vote on weaker evidence than the last votes of half of the voters.
const (
	recoveryTrustsPublisher deviation = "a recovering voter takes the publisher's word"
	recoveryCountsOwnReport deviation = "a recovering voter is part of the half that reports"
	recoveryIgnoresGrants   deviation = "a report counts although its voter has granted another term"
)

// These deviations let a candidate complete a proof with a vote that it has withheld since before the loss of a disk.
const (
	recoveryNeedsOnlyKeptVotes deviation = "a recovering voter votes for any checkpoint that keeps the reports"
	recoveryNeedsNoNonce       deviation = "a checkpoint without the nonce confirms a recovery"
	proofLeavesOlderVote       deviation = "a voter may vote below the proof that has confirmed its recovery"
	votersDropNonces           deviation = "a vote need not follow the last section Recoveries"
)

const recoveryNonce = 1

// diskState is the state of a voter's disk. At most one voter of a search leaves diskOriginal.
type diskState uint8

const (
	diskOriginal diskState = iota
	diskUnconfirmed
	diskConfirmed
)

const maxHostileVoterCount = 4

// lockedVoter holds indexes of hostileSearch.checkpoints. Index 0 is committed from the start.
type lockedVoter struct {
	previous, signed, proven uint8
	// votes is the bitmap of all that the voter has signed.
	votes uint16
	disk  diskState
}

type hostileState [maxHostileVoterCount]lockedVoter

// hostileSearch needs no grants: the candidate can claim any higher term, which only restricts a voter.
type hostileSearch struct {
	voterCount int
	deviation  deviation
	// hasDiskLoss lets one voter lose its disk. withholdsVotes lets the candidate keep that voter's votes that are in no proof yet.
	// Without that, keepsReports suffices, as it does for an outgoing committee, whose voters complete no further proof.
	hasDiskLoss, withholdsVotes bool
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

// keepsReports reports whether proposed keeps the last votes of enough voters for signer.
func (s *hostileSearch) keepsReports(current hostileState, signer lockedVoter, proposed *checkpoint.Checkpoint) bool {
	keptCount := 0
	for _, other := range current[:s.voterCount] {
		reported := checkpoint.SelectNewest(s.checkpoints[other.signed], s.checkpoints[other.proven])
		canGrant := reported.Term.Compare(proposed.Term) <= 0 || s.deviation == recoveryIgnoresGrants
		if canGrant && (other.disk != diskUnconfirmed || s.deviation == recoveryCountsOwnReport) &&
			(!reported.IsNewerThan(s.checkpoints[signer.proven]) || proposed.CanFollow(parameters, reported.Contents)) {
			keptCount++
		}
	}
	return s.deviation == recoveryTrustsPublisher || membership.IntersectsEveryQuorum(keptCount, s.voterCount)
}

// checkRecovery returns whether the unconfirmed signer votes for proposed, and the state of its disk afterwards.
func (s *hostileSearch) checkRecovery(current hostileState, signer lockedVoter, proposed *checkpoint.Checkpoint) (canVote bool, disk diskState) {
	if !s.withholdsVotes || s.deviation == recoveryNeedsOnlyKeptVotes {
		return s.keepsReports(current, signer, proposed), diskConfirmed
	}
	joinedCount := 0
	for _, other := range current[:s.voterCount] {
		if other.disk != diskUnconfirmed && checkpoint.SelectNewest(s.checkpoints[other.signed], s.checkpoints[other.proven]) == proposed {
			joinedCount++
		}
	}
	if disk = diskUnconfirmed; proposed.Recoveries.HasNonce(recoveryNonce) || s.deviation == recoveryNeedsNoNonce {
		disk = diskConfirmed
	}
	return membership.IntersectsEveryQuorum(joinedCount, s.voterCount), disk
}

func (s *hostileSearch) loseDisk(signer lockedVoter, committed []uint8) lockedVoter {
	wiped := lockedVoter{disk: diskUnconfirmed}
	for _, index := range committed {
		wiped.votes |= signer.votes & (1 << index)
	}
	if s.withholdsVotes {
		wiped.votes = signer.votes
	}
	return wiped
}

// learnProof returns signer with the proof of the checkpoint at index.
func (s *hostileSearch) learnProof(signer lockedVoter, index uint8) lockedVoter {
	if signer.proven = index; signer.disk == diskUnconfirmed && s.checkpoints[index].Recoveries.HasNonce(recoveryNonce) {
		signer.disk = diskConfirmed
		if s.checkpoints[index].IsNewerThan(s.checkpoints[signer.signed]) && s.deviation != proofLeavesOlderVote {
			signer.signed = index
		}
	}
	return signer
}

// castVote returns signer with its vote for the checkpoint at index, unless it refuses that.
func (s *hostileSearch) castVote(current hostileState, signer lockedVoter, index int) (next lockedVoter, hasVoted bool) {
	proposed := s.checkpoints[index]
	canFollow := func(locked *checkpoint.Checkpoint) bool {
		return proposed.CanFollow(parameters, locked.Contents) && (proposed.Recoveries.Follows(locked.Recoveries) || s.deviation == votersDropNonces)
	}
	next, hasVoted = signer, proposed.IsNewerThan(s.checkpoints[signer.signed]) && slices.ContainsFunc(s.listLocks(current, signer, proposed.Term), canFollow)
	if hasVoted && signer.disk == diskUnconfirmed {
		hasVoted, next.disk = s.checkRecovery(current, signer, proposed)
	}
	next.signed, next.votes = uint8(index), signer.votes|1<<index
	if s.deviation == newTermKeepsPreviousVote {
		next.previous = signer.signed
	}
	return next, hasVoted
}

func (s *hostileSearch) visitSuccessors(current hostileState, visit func(hostileState)) {
	committed := s.listCommitted(current)
	canLoseDisk := s.hasDiskLoss && !slices.ContainsFunc(current[:], func(signer lockedVoter) bool { return signer.disk != diskOriginal })
	for position, signer := range current[:s.voterCount] {
		visitVoter := func(changed lockedVoter) {
			next := current
			next[position] = changed
			visit(next)
		}
		if canLoseDisk {
			visitVoter(s.loseDisk(signer, committed))
		}
		for _, index := range committed {
			if s.checkpoints[index].IsNewerThan(s.checkpoints[signer.proven]) {
				visitVoter(s.learnProof(signer, index))
			}
		}
		for index, proposed := range s.checkpoints {
			if canLoseDisk && proposed.Recoveries.HasNonce(recoveryNonce) {
				continue // The nonce has not been drawn yet.
			}
			if changed, hasVoted := s.castVote(current, signer, index); hasVoted {
				visitVoter(changed)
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
			for position, signer := range next {
				// Only keepsReports depends on a proof that is not newer than the last vote.
				if s.withholdsVotes && !s.checkpoints[signer.proven].IsNewerThan(s.checkpoints[signer.signed]) {
					next[position].proven = 0
				}
			}
			slices.SortFunc(next[:s.voterCount], func(a, b lockedVoter) int {
				return cmp.Or(cmp.Compare(a.votes, b.votes), cmp.Compare(a.proven, b.proven), cmp.Compare(a.disk, b.disk), cmp.Compare(a.signed, b.signed))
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

func searchDiskLoss(t testing.TB, tested deviation, withholdsVotes bool) (isFound bool) {
	search := newHostileSearch(3, 2, tested)
	search.hasDiskLoss, search.withholdsVotes = true, withholdsVotes
	if withholdsVotes {
		// The proposals for both rounds give way to a copy of each other one that lists the nonce.
		search.checkpoints = slices.DeleteFunc(search.checkpoints, func(proposed *checkpoint.Checkpoint) bool { return proposed.CountsRange(1, 2) })
		for _, undated := range slices.Clone(search.checkpoints) {
			dated := *undated
			dated.Revision, dated.Recoveries.Voters = 1, []checkpoint.Recovery{{Nonce: recoveryNonce}}
			search.checkpoints = append(search.checkpoints, &dated)
		}
	}
	isFound, stateCount := search.findRetraction()
	t.Logf("%q: %d states", tested, stateCount)
	return isFound
}

func TestHostileCandidateRetractsNothingAfterADiskLoss(t *testing.T) {
	t.Parallel()
	require.False(t, searchDiskLoss(t, "", false))
	for _, tested := range []deviation{recoveryTrustsPublisher, recoveryCountsOwnReport, recoveryIgnoresGrants} {
		require.True(t, searchDiskLoss(t, tested, false), tested)
	}
}

func TestVoteThatWasWithheldBeforeADiskLossRetractsNothing(t *testing.T) {
	t.Parallel()
	require.False(t, searchDiskLoss(t, "", true))
	for _, tested := range []deviation{recoveryNeedsOnlyKeptVotes, recoveryNeedsNoNonce, proofLeavesOlderVote, votersDropNonces} {
		require.True(t, searchDiskLoss(t, tested, true), tested)
	}
}
