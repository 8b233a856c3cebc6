package reader

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// roundCellBudget is the number of cells that all rounds share, and that the thin ones
	// share again. It is about 350 MB, and gives each round of a default window one cell.
	roundCellBudget = 1 << 17
	// missProbability is the chance, within the budget, that a round passes although only 63 claimed columns exist.
	missProbability = 1e-5
	// maxConfirmedCount deficient rounds are also read. Beyond it, the inventory alone decides.
	maxConfirmedCount = 256
	// maxThinCount thin rounds are spot-checked in every audit. Beyond it, only those that depend on one claim are.
	maxThinCount = 2048
	// maxLostCount ends the search for lost rounds, unless AuditOptions.ChecksAllRounds is set.
	maxLostCount = 2048
	// sealSourceCount live members are asked for the seal of a round that no checkpoint decides.
	sealSourceCount = 32
	// At most pageWorkerCount pages are checked at a time, and roundWorkerCount rounds of each.
	pageWorkerCount, roundWorkerCount = 8, 32
)

// searchConcurrency is the number of pages that a lossSearch checks at a time, and of rounds of each.
type searchConcurrency struct{ pageCount, roundCount int }

// searchConcurrencies has one element for each attempt of an audit. One may fail because it congests the client's link.
var searchConcurrencies = []searchConcurrency{{pageWorkerCount, roundWorkerCount}, {1, roundWorkerCount / 4}, {1, 1}}

// roundState is what a lossSearch has found of a round.
type roundState uint8

const (
	stateNotLost roundState = iota
	stateLost
	// stateUndecided is that of an unrecoverable round for which no node has a checkpoint or a seal.
	stateUndecided
)

// roundEvidence counts the rounds in which a lossSearch found no loss, by what that rests on.
type roundEvidence struct {
	claimedCount atomic.Int64

	mutex                          sync.Mutex
	spotCheckedCount, minCellCount int
}

func (e *roundEvidence) addSpotCheck(cellCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.spotCheckedCount, e.minCellCount = e.spotCheckedCount+1, min(cellCount, cmp.Or(e.minCellCount, cellCount))
}

// lossSearch finds the rounds of an audit's inventory that were promised and cannot be recovered.
type lossSearch struct {
	*auditRun
	deficientCount, thinCount, singleClaimCount int
	pages                                       [][]round.Number
	// suspects failed a member's spot check. They are ascending.
	suspects  []round.Number
	states    []roundState
	lostCount atomic.Int64
}

// findLostRounds returns the lost and the undecided rounds in ascending order. The inventory must be complete.
func (a *auditRun) findLostRounds(
	ctx context.Context, suspects []round.Number,
) (lost, undecided []round.Number, _ error) {
	rounds := a.inventory.rounds
	search := &lossSearch{auditRun: a, suspects: suspects, states: make([]roundState, len(rounds))}
	for index := range rounds {
		if rounds[index].isDeficient() {
			search.deficientCount++
		} else if rounds[index].isThin() {
			search.thinCount++
			if rounds[index].dependsOnOneClaim() {
				search.singleClaimCount++
			}
		}
	}
	search.pages = a.inventory.listPages(math.MaxInt64)
	err := a.RunConcurrently(ctx, len(search.pages), a.concurrency.pageCount, search.checkPage)
	if err != nil || !slices.Contains(search.states, stateLost) && !slices.Contains(search.states, stateUndecided) {
		return []round.Number{}, []round.Number{}, err
	}
	for index, state := range search.states {
		if state != stateNotLost && !rounds[index].isDeficient() {
			a.discardPendingReplies() // The read may have timed out on a congested link.
			break
		}
	}
	_, err = a.refreshFloor(ctx)
	oldest := a.getFloor()
	return search.listRounds(stateLost, oldest), search.listRounds(stateUndecided, oldest), err
}

func (s *lossSearch) listRounds(selected roundState, oldest round.Number) []round.Number {
	numbers := []round.Number{}
	for index, state := range s.states {
		if number := s.inventory.numbers[index]; state == selected && number >= oldest {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func (s *lossSearch) checkPage(ctx context.Context, page int) error {
	var numbers []round.Number
	for _, number := range s.pages[page] {
		_, isSuspect := slices.BinarySearch(s.suspects, number)
		claims := s.inventory.getClaims(number)
		isDoubtful := isSuspect || claims.dependsOnOneClaim() || claims.isThin() && s.thinCount <= maxThinCount
		switch {
		case s.isAborted(number):
		case s.options.ChecksAllRounds || isDoubtful:
			numbers = append(numbers, number)
		default:
			s.evidence.claimedCount.Add(1)
		}
	}
	if len(numbers) == 0 || !s.options.ChecksAllRounds && s.lostCount.Load() >= maxLostCount {
		return nil
	}
	variants, err := s.readHeaderPage(ctx, numbers)
	if err != nil {
		return err
	}
	return s.RunConcurrently(ctx, len(numbers), s.concurrency.roundCount, func(ctx context.Context, index int) error {
		number := numbers[index]
		var state roundState
		s.runCheck(ctx, func() bool {
			header := s.selectHeader(ctx, number, variants)
			if state = s.checkRound(ctx, header); state != stateNotLost && header != nil {
				s.lostIDs.Store(number, header.ID)
			}
			return state == stateNotLost
		})
		if s.states[s.inventory.findIndex(number)] = state; state == stateLost && number >= s.getFloor() {
			s.lostCount.Add(1)
		}
		return errors.Join(context.Cause(ctx), context.Cause(s.lifetime))
	})
}

// selectHeader returns the chain's header of a round, or nil if no node supplies it.
func (s *lossSearch) selectHeader(ctx context.Context, number round.Number, variants map[round.Number][]*round.Header) *round.Header {
	switch candidates := variants[number]; len(candidates) {
	case 0:
		if s.inventory.getClaims(number).isDeficient() {
			return nil
		}
	case 1:
		return candidates[0]
	}
	header, _ := s.ReadHeader(ctx, round.ID{Number: number})
	return header
}

// checkRound returns the state of a round. header is nil if no node supplied it.
func (s *lossSearch) checkRound(ctx context.Context, header *round.Header) roundState {
	if header == nil {
		return stateLost
	}
	if header.RowCount() == 0 {
		return stateNotLost
	}
	if cellCount, hasPassed := s.runSpotCheck(ctx, header); hasPassed {
		s.evidence.addSpotCheck(cellCount)
		return stateNotLost
	}
	if header.Term.IsZero() || s.committed != nil && s.committed.CountsRound(header.Number) {
		return stateLost
	}
	// Before the first checkpoint, a certificate was enough for an acknowledgement.
	switch _, err := s.askForCertificate(ctx, header.ID, certificateTimeout); {
	case err == nil:
		return stateLost
	case s.committed == nil && !header.Term.IsSealing() && errors.Is(err, certificate.ErrNotCertified),
		s.committed != nil && header.Number <= s.committed.Round.Number:
		return stateNotLost
	// Only a round's few holders store its proof, but every member stores its seal.
	case s.findEvidence(ctx, s.liveMembers[:min(len(s.liveMembers), sealSourceCount)], header.ID, s.hasSealOrCertificate):
		return stateLost
	default:
		return stateUndecided
	}
}

// runSpotCheck reads cellCount cells of one row of a round.
func (s *lossSearch) runSpotCheck(ctx context.Context, header *round.Header) (cellCount int, hasPassed bool) {
	claims := s.inventory.getClaims(header.Number)
	if claims.isDeficient() {
		return round.DataColumnCount, s.deficientCount <= maxConfirmedCount && s.isObtainable(ctx, header)
	}
	sharingCount := len(s.states)
	if claims.dependsOnOneClaim() {
		sharingCount = s.singleClaimCount
	} else if claims.isThin() {
		sharingCount = s.thinCount
	}
	columns, random := claims[0].List(), s.scheduler.newRandom()
	random.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	columns = columns[:min(countSpotChecks(len(columns)), max(1, roundCellBudget/sharingCount))]
	rows := round.RowRange{First: random.IntN(header.RowCount()), Count: 1}
	if _, isSuspect := slices.BinarySearch(s.suspects, header.Number); !isSuspect {
		request := &fetch.Request{Header: header, Columns: round.NewColumnSet(columns...), Rows: rows}
		if s.tryRequest(ctx, request) == nil && request.IsComplete() {
			return len(columns), true
		}
	}
	err := s.readOrDecode(ctx, &fetch.Request{Header: header, Columns: round.DataColumns(), Rows: rows})
	return round.DataColumnCount, !errors.Is(err, ErrUnavailable)
}

// countSpotChecks returns how many of claimedCount columns, at least 64, must be read to reach missProbability.
func countSpotChecks(claimedCount int) (count int) {
	for probability := 1.0; probability > missProbability; count++ {
		probability *= float64(round.DataColumnCount-1-count) / float64(claimedCount-count)
	}
	return count
}
