package model

import (
	"math/bits"
	"slices"
)

// visitDiskLosses empties the disk of one voter. No protocol survives the loss of the last
// copy, so another voter must have the same state or a newer one.
func (s *search) visitDiskLosses(current state, visit func(state)) {
	if current.diskLossCount == s.diskLossCount {
		return
	}
	for committee := range s.countCommittees() {
		for index, lost := range current.voters[committee][:s.countHonestVoters()] {
			next := current
			next.diskLossCount++
			next.voters[committee][index] = voter{isRecovering: s.deviation != restoredVotersAreIntact}
			hasCopy := slices.ContainsFunc(slices.Concat(next.voters[committee][:], next.voters[1][:]), func(other voter) bool {
				return other.term >= lost.term && !s.isNewerHeader(lost.header, other.header) &&
					!s.isNewerCheckpoint(lost.checkpoint, other.checkpoint)
			})
			if hasCopy {
				visit(next)
			}
		}
	}
}

// visitLaunches stops all terms, gives up their decisions, and restores the first state of all
// voters but one. That one takes part in later elections, and none may retract a later decision.
func (s *search) visitLaunches(current state, visit func(state)) {
	if !s.hasLaunch || current.lostTerms != 0 {
		return
	}
	for term := range current.leaders {
		if process := &current.leaders[term]; process.proposalCount > 0 {
			current.lostTerms |= 1 << term
			clear(process.isCertified[:])
			clear(process.isCommitted[:])
		}
	}
	for _, absent := range current.voters[0][:s.countHonestVoters()] {
		next := current
		next.voters[0] = [maxHonestCount]voter{absent}
		visit(next)
	}
}

func countIntactVoters(voters ...voter) (intactCount int) {
	for _, counted := range voters {
		if !counted.isRecovering {
			intactCount++
		}
	}
	return intactCount
}

// hasAllHistory reports whether half of each electing committee is intact. Otherwise all its voters
// must answer, and so must the registry's committee, to which they may have consented.
func (s *search) hasAllHistory(current state, e election) bool {
	if s.deviation == emptyCommitteeIsIntact && e.reported == (voter{}) {
		return true // The first committee is the only incumbent.
	}
	// The registry may name the second committee only after the first election.
	needsLastCommittee := s.deviation != registryIsOutdated && (!s.startsAtTermZero || e.term > 1)
	for committee, quorum := range e.electors {
		intactCount := s.faultyCount
		current.updateVoters(uint8(committee), quorum, func(elector *voter) { intactCount += countIntactVoters(*elector) })
		if quorum == 0 || 2*intactCount >= s.voterCount || s.deviation == silentVotersTimeOut {
			continue
		}
		if bits.OnesCount(quorum) < s.countHonestVoters() ||
			e.electors[s.countCommittees()-1] == 0 && needsLastCommittee {
			return false
		}
	}
	return true
}
