package registrar

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// maxGenuineCommittees bounds the committees that one update lists.
	maxGenuineCommittees = 768
	// The headers of searchedMemberCount members are searched, since each may lack some, for up to searchTimeout.
	searchedMemberCount = 8
	searchTimeout       = 5 * time.Minute
)

// listGenuineCommittees returns the hashes of the committees of the retained rounds, and of
// those that may certify a round before the update arrives. If chosenBase is not zero, the
// rounds after it and the acting committee may be a thief's, and are left out. A thief can also
// sign a variant of any old round, so a header needs ancestry wherever the chain can be read.
func (s *memberScan) listGenuineCommittees(ctx context.Context, chosenBase round.ID) ([]round.Hash, error) {
	isGenuine := map[round.Hash]bool{}
	committees := []*membership.Committee{s.registry.GetCommittee(), s.registry.GetFirstCommittee()}
	var base, descendant *round.Header
	if chosenBase.Number == 0 {
		committees, descendant = append(committees, s.acting), s.findUndisputedHeader(ctx)
	} else {
		var err error
		if base, err = s.readChosenHeader(ctx, chosenBase); err != nil {
			return nil, err
		}
		descendant = base
	}
	for _, committee := range committees {
		if committee != nil {
			isGenuine[committee.Hash] = true
		}
	}
	unproven := [][2]round.Number{{1, s.getNewestRound()}}
	if descendant != nil {
		unproven = [][2]round.Number{{1, s.addAncestorCommittees(ctx, descendant, isGenuine)}}
		if base == nil {
			unproven = append(unproven, [2]round.Number{descendant.Number, s.getNewestRound()})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	ids := slices.Collect(maps.Keys(s.newestHeaders))
	errs := make([]error, min(len(ids), searchedMemberCount))
	var searches sync.WaitGroup
	for index := range errs {
		searches.Go(func() {
			for _, rounds := range unproven {
				errs[index] = errors.Join(errs[index], s.searchCommittees(ctx, ids[index], rounds[0], rounds[1], base, isGenuine))
			}
		})
	}
	searches.Wait()
	if len(errs) > 0 && !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("read the committees of the retained rounds: %w", errors.Join(errs...))
	}
	if len(isGenuine) > maxGenuineCommittees {
		return nil, fmt.Errorf("the retained rounds name %d committees, and an update holds %d", len(isGenuine), maxGenuineCommittees)
	}
	return slices.SortedFunc(maps.Keys(isGenuine), func(a, b round.Hash) int { return slices.Compare(a[:], b[:]) }), nil
}

// searchCommittees adds the committees of a member's headers of rounds first to last to isGenuine. Within a
// configuration no committee acts again after its successor, so a bisection finds all.
// Unless base is nil, headers with a later term are ignored.
func (s *memberScan) searchCommittees(
	ctx context.Context, member identity.NodeID, first, last round.Number, base *round.Header, isGenuine map[round.Hash]bool,
) (err error) {
	// readTerm returns the configuration and the committee of a round, or zeros if the member lacks it.
	readTerm := func(number round.Number) round.Term {
		requestContext, cancel := context.WithTimeout(ctx, slowMemberTimeout)
		defer cancel()
		reply, readError := s.source.ReadHeadersFrom(requestContext, s.directory.GetRecord(member), number, 1)
		err = errors.Join(err, readError)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		headers := slices.DeleteFunc(reply.Headers, func(header *round.Header) bool { return base != nil && header.Term.Compare(base.Term) > 0 })
		for _, header := range headers {
			isGenuine[header.Term.Committee] = true
		}
		if newest := round.SelectNewest(headers); newest != nil {
			return round.Term{Configuration: newest.Term.Configuration, Committee: newest.Term.Committee}
		}
		return round.Term{}
	}
	var bisectRounds func(first, last round.Number, firstTerm, lastTerm round.Term)
	bisectRounds = func(first, last round.Number, firstTerm, lastTerm round.Term) {
		if err == nil && firstTerm != lastTerm && last-first > 1 {
			middle := first + (last-first)/2
			middleTerm := readTerm(middle)
			bisectRounds(first, middle, firstTerm, middleTerm)
			bisectRounds(middle, last, middleTerm, lastTerm)
		}
	}
	if first = max(first, s.oldestRounds[member]); first <= last {
		bisectRounds(first, last, readTerm(first), readTerm(last))
	}
	return err
}
