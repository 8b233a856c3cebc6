package model

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const maxHonestCount, maxTermCount, maxHeaderCount = 4, 4, 4

var parameters = round.Parameters{RetentionRounds: 100}

// fragment is the part of the submission that a round holds.
type fragment uint8

const (
	noFragment fragment = iota
	firstFragment
	lastFragment
)

// Headers and checkpoints are indexes into the tables of a search. Index 0 is the empty chain.
type (
	headerIndex     uint16
	checkpointIndex uint16
)

type header struct {
	term, number, committee uint8
	parent                  headerIndex
	fragment                fragment
}

type voter struct {
	// grants holds the last granted term that names each committee. term is the highest.
	grants     [2]uint8
	term       uint8
	header     headerIndex
	checkpoint checkpointIndex
	// isRecovering is set from a disk loss until the next grant, so the other fields are then 0.
	isRecovering bool
}

// leader is the process of one term. That of a rotation has only its base: tip and one proposal.
type leader struct {
	committee, headerCount, proposalCount uint8
	tip                                   headerIndex
	// committed is the last proposal that the process knows to be committed.
	committed   checkpointIndex
	headers     [maxHeaderCount]headerIndex
	isCertified [maxHeaderCount]bool
	proposals   [maxHeaderCount + 1]checkpointIndex
	isCommitted [maxHeaderCount + 1]bool
}

type state struct {
	// voters holds the honest voters of each committee.
	voters [2][maxHonestCount]voter
	// leaders is indexed by term, from 1.
	leaders                    [maxTermCount + 1]leader
	headerCount, diskLossCount int
	// lostTerms is the bitmap of the terms that were elected before a launch.
	lostTerms uint8
}

type search struct {
	scenario
	headers           []header
	checkpoints       []*checkpoint.Checkpoint
	checkpointIndexes map[string]checkpointIndex
}

func (s *search) addHeader(added header) headerIndex {
	if !slices.Contains(s.headers, added) {
		s.headers = append(s.headers, added)
	}
	return headerIndex(slices.Index(s.headers, added))
}

func (s *search) addCheckpoint(contents checkpoint.Contents) checkpointIndex {
	key := string(contents.EncodeContents())
	if _, isKnown := s.checkpointIndexes[key]; !isKnown {
		s.checkpointIndexes[key] = checkpointIndex(len(s.checkpoints))
		s.checkpoints = append(s.checkpoints, &checkpoint.Checkpoint{Contents: contents})
	}
	return s.checkpointIndexes[key]
}

func (s *search) getID(index headerIndex) round.ID {
	return round.ID{Number: round.Number(s.headers[index].number), Hash: round.Hash{byte(index >> 8), byte(index)}}
}

func getHeaderIndex(id round.ID) headerIndex {
	return headerIndex(id.Hash[0])<<8 | headerIndex(id.Hash[1])
}

func (s *search) isNewerHeader(a, b headerIndex) bool {
	first, second := s.headers[a], s.headers[b]
	return cmp.Or(cmp.Compare(first.term, second.term), cmp.Compare(first.number, second.number)) > 0
}

func (s *search) hasAncestor(descendant, ancestor headerIndex) bool {
	for s.headers[descendant].number > s.headers[ancestor].number {
		descendant = s.headers[descendant].parent
	}
	return descendant == ancestor
}

// findViolation searches all states, up to the order of the voters, and returns the first violation or "".
func findViolation(tested scenario) (violation string, stateCount int) {
	s := &search{scenario: tested, headers: []header{{}}, checkpointIndexes: map[string]checkpointIndex{}}
	s.addCheckpoint(checkpoint.Contents{FirstRound: 1, FirstSealedRound: 1})
	var initial state
	for committee := range initial.voters {
		initial.updateVoters(uint8(committee), 1<<s.countHonestVoters()-1, func(started *voter) { started.isRecovering = s.startsAtTermZero })
	}
	isVisited := map[state]bool{initial: true}
	for queue := []state{initial}; len(queue) > 0 && violation == ""; queue = queue[1:] {
		s.visitSuccessors(queue[0], func(next state) {
			for committee := range next.voters {
				slices.SortFunc(next.voters[committee][:s.countHonestVoters()], compareVoters)
			}
			if !isVisited[next] {
				isVisited[next], queue, violation = true, append(queue, next), cmp.Or(violation, s.checkState(&next))
			}
		})
	}
	return violation, len(isVisited)
}

func compareVoters(a, b voter) int {
	return cmp.Or(cmp.Compare(a.term, b.term), slices.Compare(a.grants[:], b.grants[:]),
		cmp.Compare(a.header, b.header), cmp.Compare(a.checkpoint, b.checkpoint),
		cmp.Compare(countIntactVoters(a), countIntactVoters(b)))
}

// The violations.
const (
	retraction      = "a committed checkpoint does not extend an older one"
	supersededRound = "a certified round is superseded"
	duplicateEntry  = "the submission is listed twice"
	incompleteEntry = "a listed submission has an uncertified round"
	// retriedEntry is no fault. It shows that the search reaches the interesting states.
	retriedEntry = "the submission is listed after an attempt that was given up"
)

func (s *search) checkState(current *state) string {
	var certified []headerIndex
	var committed []*checkpoint.Checkpoint
	for term, process := range current.leaders {
		for _, earlier := range certified {
			if current.lostTerms>>term&1 == 0 && (process.headerCount > 0 || term == s.rotationTerm && process.proposalCount > 0) &&
				!s.hasAncestor(process.tip, earlier) {
				return supersededRound
			}
		}
		for index, released := range process.headers {
			if process.isCertified[index] {
				certified = append(certified, released)
			}
		}
		for index, proposed := range process.proposals[:process.proposalCount] {
			if process.isCommitted[index] || s.deviation == readersTrustProposals {
				committed = append(committed, s.checkpoints[proposed])
			}
		}
	}
	for _, newer := range committed {
		for _, older := range committed {
			if !older.IsNewerThan(newer) && (!newer.Extends(parameters, older.Contents) ||
				!s.hasAncestor(getHeaderIndex(newer.Round), getHeaderIndex(older.Round))) {
				return retraction
			}
		}
		if violation := s.checkList(newer, certified); violation != "" {
			return violation
		}
	}
	return ""
}

func (s *search) checkList(committed *checkpoint.Checkpoint, certified []headerIndex) string {
	if s.hasLaunch { // A launch deletes the record of the earlier certificates.
		return ""
	}
	isListed := false
	for index := getHeaderIndex(committed.Round); index != 0; index = s.headers[index].parent {
		last := s.headers[index]
		number := round.Number(last.number)
		isCounted := committed.CountsRange(number-1, number) ||
			s.deviation == lastRoundSuffices && committed.CountsRound(number)
		switch {
		case last.fragment != lastFragment || !isCounted:
		case isListed:
			return duplicateEntry
		case !slices.Contains(certified, index) || !slices.Contains(certified, last.parent):
			return incompleteEntry
		case s.expected == retriedEntry && number > 2:
			return retriedEntry
		default:
			isListed = true
		}
	}
	return ""
}
