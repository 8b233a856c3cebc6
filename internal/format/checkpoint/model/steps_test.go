package model

import (
	"math/bits"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func (s *search) visitSuccessors(current state, visit func(state)) {
	s.visitDiskLosses(current, visit)
	s.visitLaunches(current, visit)
	for term := uint8(1); int(term) <= s.termCount; term++ {
		isElected := current.leaders[term].proposalCount > 0
		switch {
		case current.lostTerms>>term&1 == 1:
		case current.lostTerms>>term > 0 && s.deviation != launchReusesTerms:
		case !isElected && int(term) == s.rotationTerm:
			s.visitElections(current, term, visit)
			return // Higher terms need the new key.
		case !isElected:
			s.visitElections(current, term, visit)
		case int(term) != s.rotationTerm:
			s.visitRelease(current, term, visit)
			s.visitProposals(current, term, visit)
			s.visitSignatures(current, term, visit)
		}
	}
}

// listQuorums returns, as bitmaps, the sets of eligible honest voters that have size with the faulty ones.
func (s *search) listQuorums(voters [maxHonestCount]voter, size int, isEligible func(voter) bool) (quorums []uint) {
	var eligible uint
	for index, candidate := range voters[:s.countHonestVoters()] {
		if isEligible(candidate) {
			eligible |= 1 << index
		}
	}
	for quorum := range eligible + 1 {
		if quorum&^eligible == 0 && bits.OnesCount(quorum) == size-s.faultyCount {
			quorums = append(quorums, quorum)
		}
	}
	return quorums
}

func (s *state) updateVoters(committee uint8, quorum uint, update func(*voter)) {
	for ; quorum != 0; quorum &= quorum - 1 {
		update(&s.voters[committee][bits.TrailingZeros(quorum)])
	}
}

// election is the choice of a term's electors in each committee, and what they report.
type election struct {
	term     uint8
	electors [2]uint
	reported voter
}

func (s *search) visitElections(current state, term uint8, visit func(state)) {
	size := membership.GetElectionQuorum(s.voterCount)
	if s.deviation == majorityElects {
		size = membership.GetQuorum(s.voterCount)
	}
	choices := [2][]uint{{0}, {0}}
	for committee := range s.countCommittees() {
		// More electors than size matter only if some are recovering.
		for count := size; count == size || count <= s.voterCount && (current.diskLossCount > 0 || s.startsAtTermZero); count++ {
			quorums := s.listQuorums(current.voters[committee], count, func(elector voter) bool { return elector.term < term })
			choices[committee] = append(choices[committee], quorums...)
		}
	}
	if s.isFirstCommitteeEmpty {
		choices[0] = []uint{0}
	}
	for _, first := range choices[0] {
		for _, second := range choices[1] {
			s.visitReports(current, election{term: term, electors: [2]uint{first, second}}, visit)
		}
	}
}

func (s *search) isNewerCheckpoint(a, b checkpointIndex) bool {
	if s.deviation == orderedByHeader {
		return s.isNewerHeader(getHeaderIndex(s.checkpoints[a].Round), getHeaderIndex(s.checkpoints[b].Round))
	}
	return s.checkpoints[a].IsNewerThan(s.checkpoints[b])
}

// visitReports continues an election with the electors' newest header and checkpoint, and with all newer ones.
func (s *search) visitReports(current state, e election, visit func(state)) {
	needsProof := s.deviation == grantsReportProofs || s.deviation == baseNeedsProof && int(e.term) == s.rotationTerm
	var newest voter
	if s.rotationTerm > 0 && int(e.term) > s.rotationTerm {
		newest.header, newest.checkpoint = current.leaders[s.rotationTerm].tip, current.leaders[s.rotationTerm].committed
	}
	isNewerHeader := func(index headerIndex) bool {
		isRevoked := int(s.headers[index].term) < s.rotationTerm && int(e.term) > s.rotationTerm
		return !isRevoked && s.isNewerHeader(index, newest.header)
	}
	for committee, quorum := range e.electors {
		current.updateVoters(uint8(committee), quorum, func(elector *voter) {
			newest.grants = [2]uint8{max(newest.grants[0], elector.grants[0]), max(newest.grants[1], elector.grants[1])}
			if isNewerHeader(elector.header) {
				newest.header = elector.header
			}
			if !needsProof && s.isNewerCheckpoint(elector.checkpoint, newest.checkpoint) {
				newest.checkpoint = elector.checkpoint
			}
		})
	}
	headers, checkpoints := []headerIndex{newest.header}, []checkpointIndex{newest.checkpoint}
	for _, earlier := range current.leaders[:e.term] {
		for _, released := range earlier.headers {
			if isNewerHeader(released) {
				headers = append(headers, released)
			}
		}
		for _, proposed := range earlier.proposals {
			if s.isNewerCheckpoint(proposed, newest.checkpoint) {
				checkpoints = append(checkpoints, proposed)
			}
		}
	}
	for _, parent := range headers {
		for _, inherited := range checkpoints {
			e.reported = voter{grants: newest.grants, header: parent, checkpoint: inherited}
			s.visitInherited(current, e, visit)
		}
	}
}

// visitInherited starts the term from the newest report, and from each longer one that can replace it.
func (s *search) visitInherited(current state, e election, visit func(state)) {
	for _, inherited := range append(s.listReplacements(current, e.term, e.reported.header, e.reported.checkpoint), e.reported.checkpoint) {
		e.reported.checkpoint = inherited
		s.visitTermStart(current, e, visit)
	}
}

// listReplacements returns the proposals of lower terms from which term may start in place of newest.
func (s *search) listReplacements(current state, term uint8, parent headerIndex, newest checkpointIndex) (replacements []checkpointIndex) {
	first := s.headers[parent].term
	if int(term) > s.rotationTerm {
		first = max(first, uint8(s.rotationTerm))
	}
	for _, earlier := range current.leaders[first:term] {
		for _, proposed := range earlier.proposals[:earlier.proposalCount] {
			if longer := s.checkpoints[proposed]; s.isNewerCheckpoint(newest, proposed) &&
				longer.Round.Number <= s.getID(parent).Number && longer.CanReplace(parameters, s.checkpoints[newest]) {
				replacements = append(replacements, proposed)
			}
		}
	}
	return replacements
}

// hasConsent reports whether every committee that may still certify rounds has electors.
func (s *search) hasConsent(e election) bool {
	parent := s.headers[e.reported.header]
	ignoresGrants := s.deviation == baseIgnoresGrants && int(e.term) == s.rotationTerm
	// The operator confirms the launch of term 1 only. The others need a committee that has granted a term.
	if s.startsAtTermZero && e.term > 1 && e.reported.grants == [2]uint8{} && s.deviation != anyPublisherEndsTermZero {
		return false
	}
	for committee, quorum := range e.electors {
		if committee == 0 && s.isFirstCommitteeEmpty {
			continue
		}
		isActive := int(parent.committee) == committee && (parent.number > 0 || s.deviation != anyCommitteeStartsAChain && !s.startsAtTermZero)
		if quorum == 0 && (isActive || e.reported.grants[committee] > parent.term && !ignoresGrants) {
			return false
		}
	}
	return e.electors != [2]uint{}
}

// visitTermStart gives the term the newest committee that has electors.
func (s *search) visitTermStart(next state, e election, visit func(state)) {
	// No quorum has the headers of the lost terms, so they come from the node that reports their checkpoint.
	lacksCheckpointHeader := next.lostTerms != 0 && s.isNewerHeader(getHeaderIndex(s.checkpoints[e.reported.checkpoint].Round), e.reported.header)
	if !s.hasConsent(e) || !s.hasAllHistory(next, e) || lacksCheckpointHeader {
		return
	}
	contents, isRotation := s.checkpoints[e.reported.checkpoint].Contents, int(e.term) == s.rotationTerm
	contents.Term = round.Term{Counter: uint64(e.term)}
	process := leader{committee: uint8(min(e.electors[1], 1)), tip: e.reported.header, proposalCount: 1}
	process.proposals[0] = s.addCheckpoint(contents)
	if isRotation {
		process.committed, process.isCommitted[0] = process.proposals[0], true
	}
	if s.deviation == parentIsTheCheckpoint {
		process.tip = getHeaderIndex(contents.Round)
	}
	for committee, quorum := range e.electors {
		next.updateVoters(uint8(committee), quorum, func(elector *voter) {
			if elector.isRecovering && s.deviation != recoveryAdoptsNothing {
				elector.header, elector.checkpoint = e.reported.header, e.reported.checkpoint
			}
			elector.isRecovering = false
			if !isRotation {
				elector.grants[process.committee] = e.term
			}
			if !isRotation || s.deviation != rotationWithoutSuspension {
				elector.term = e.term
			}
		})
	}
	next.leaders[e.term] = process
	visit(next)
}

func (s *search) visitRelease(next state, term uint8, visit func(state)) {
	process := &next.leaders[term]
	if next.headerCount == s.headerCount || process.committed == 0 && s.deviation != releaseBeforeCommit {
		return
	}
	process.tip = s.addHeader(header{
		term: term, number: s.headers[process.tip].number + 1, committee: process.committee,
		parent: process.tip, fragment: s.chooseFragment(process, term),
	})
	process.headers[process.headerCount] = process.tip
	process.headerCount++
	next.headerCount++
	visit(next)
}

// chooseFragment starts the submission again unless an attempt counts, or still may.
func (s *search) chooseFragment(process *leader, term uint8) fragment {
	committed := s.checkpoints[process.committed]
	mayCount := func(index headerIndex) bool {
		number := s.getID(index).Number
		return committed.CountsRound(number) || number > committed.Round.Number && s.headers[index].term == term
	}
	for index := process.tip; index != 0; index = s.headers[index].parent {
		if last := s.headers[index]; last.fragment == lastFragment && mayCount(index) && mayCount(last.parent) {
			return noFragment
		}
	}
	if tip := s.headers[process.tip]; tip.fragment == firstFragment && tip.term == term {
		return lastFragment
	}
	return firstFragment
}

// visitProposals proposes any later certified round, and gives up the rounds between.
func (s *search) visitProposals(current state, term uint8, visit func(state)) {
	process := current.leaders[term]
	last := process.proposals[process.proposalCount-1]
	if process.committed == 0 || process.committed != last && s.deviation != proposalIgnoresTheLast {
		return
	}
	for index, released := range process.headers {
		if id := s.getID(released); process.isCertified[index] && id.Number > s.checkpoints[last].Round.Number {
			next, contents := current, s.checkpoints[process.committed].AddRound(id)
			next.leaders[term].proposals[process.proposalCount] = s.addCheckpoint(contents)
			next.leaders[term].proposalCount++
			visit(next)
		}
	}
}

// visitSignatures has a quorum, which grants the term if it has not yet, certify a round or commit a proposal.
func (s *search) visitSignatures(current state, term uint8, visit func(state)) {
	process := current.leaders[term]
	isEligible := func(signer voter) bool {
		return !signer.isRecovering && (signer.term <= term || s.deviation == votersSignLowerTerms)
	}
	size := membership.GetQuorum(s.voterCount)
	for _, quorum := range s.listQuorums(current.voters[process.committee], size, isEligible) {
		addSignatures := func(released headerIndex, proposed checkpointIndex) state {
			next := current
			next.updateVoters(process.committee, quorum, func(signer *voter) {
				signer.term, signer.grants[process.committee] = max(signer.term, term), max(signer.grants[process.committee], term)
				if s.isNewerHeader(released, signer.header) {
					signer.header = released
				}
				if s.checkpoints[proposed].IsNewerThan(s.checkpoints[signer.checkpoint]) {
					signer.checkpoint = proposed
				}
			})
			return next
		}
		for index, released := range process.headers[:process.headerCount] {
			if !process.isCertified[index] {
				next := addSignatures(released, 0)
				next.leaders[term].isCertified[index] = true
				visit(next)
			}
		}
		for index, proposed := range process.proposals[:process.proposalCount] {
			if !process.isCommitted[index] {
				next := addSignatures(0, proposed)
				next.leaders[term].isCommitted[index], next.leaders[term].committed = true, proposed
				visit(next)
			}
		}
	}
}
