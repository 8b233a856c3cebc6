package registrar

import (
	"cmp"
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
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxGenuineCommittees bounds the committees that one update lists.
	maxGenuineCommittees = 768
	// The headers of searchedMemberCount members are searched, since each may lack some, for up to searchTimeout.
	searchedMemberCount = 8
	searchTimeout       = 5 * time.Minute
	// maxGapRequestCount bounds the requests to one member between rounds that it lacks, because a publisher
	// can skip any count of numbers. It covers at least 16,000 missing headers.
	maxGapRequestCount = 1024
)

// findCommittees maps the hashes of the committees of the retained rounds, and of those that may certify
// a round before the update arrives, to whether they are proven to be genuine. If chosenBase is not zero, the
// rounds after it and the acting committee may be a thief's, and are left out. A thief can also
// sign a variant of any old round, so a header needs ancestry wherever the chain can be read.
// Without chosenBase, the chain itself may be a thief's, so each committee must pass isTrusted or needsRegistryVoters.
// With it, needsRegistryVoters proves nothing, so that a base also excludes a thief who controls voters.
func (s *memberScan) findCommittees(ctx context.Context, chosenBase round.ID, isTrusted func(round.Hash) bool) (map[round.Hash]bool, error) {
	isGenuine := map[round.Hash]bool{}
	var base, descendant *round.Header
	if chosenBase.Number == 0 {
		if descendant = s.findUndisputedHeader(ctx); s.acting != nil {
			isGenuine[s.acting.Hash] = s.needsRegistryVoters(s.acting)
		}
	} else {
		var err error
		if base, err = s.readChosenHeader(ctx, chosenBase); err != nil {
			return nil, err
		}
		descendant = base
	}
	for _, committee := range []*membership.Committee{s.registry.GetCommittee(), s.registry.GetFirstCommittee()} {
		if committee != nil {
			isGenuine[committee.Hash] = true
		}
	}
	headers := committeeHeaders{}
	unproven := [][2]round.Number{{1, s.getNewestRound()}}
	if descendant != nil {
		unproven = nil
		if unread := s.addAncestorCommittees(ctx, descendant, headers); unread > 0 {
			unproven = [][2]round.Number{{1, unread + 1}} // The bisection converges on an end that is readable.
		}
		if base == nil {
			unproven = append(unproven, [2]round.Number{descendant.Number, s.getNewestRound()})
		}
		for hash := range headers {
			isGenuine[hash] = isGenuine[hash] || base != nil
		}
	}
	searchContext, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	ids := slices.Collect(maps.Keys(s.newestHeaders))
	errs := make([]error, min(len(ids), searchedMemberCount))
	var searches sync.WaitGroup
	for index := range errs {
		searches.Go(func() {
			for _, rounds := range unproven {
				errs[index] = errors.Join(errs[index], s.searchCommittees(searchContext, ids[index], rounds[0], rounds[1], base, headers))
			}
		})
	}
	searches.Wait()
	if len(errs) > 0 && !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("read the committees of the retained rounds: %w", errors.Join(errs...))
	}
	for hash := range headers {
		if isGenuine[hash] = isGenuine[hash] || isTrusted(hash); isGenuine[hash] || base != nil {
			continue
		}
		committee, err := s.readCommittee(ctx, headers[hash])
		if err != nil {
			return nil, fmt.Errorf("read the committee %s: %w; repeat the command, remove nodes that stay slow, or name the last genuine round with --base-round", hash, err)
		}
		isGenuine[hash] = s.needsRegistryVoters(committee)
	}
	return isGenuine, nil
}

// needsRegistryVoters reports whether each quorum of committee, which may be nil, has at least two and over a quarter of the
// registry's voters. Even if a thief has signed it, stolen keys then forge none of its certificates, which may be of acknowledged rounds.
func (s *memberScan) needsRegistryVoters(committee *membership.Committee) bool {
	if committee == nil {
		return false
	}
	registered := s.registry.GetCommittee()
	voters := registered.ListVoters(s.directory)
	sharedCount, foreignCount := 0, 0
	for _, seat := range committee.Seats {
		if slices.Contains(voters, seat) {
			sharedCount++
		} else if !registered.HasSeat(seat) {
			foreignCount++
		}
	}
	neededCount := membership.GetQuorum(sharedCount+foreignCount) - foreignCount
	return neededCount > 1 && 4*neededCount > len(voters)
}

// searchCommittees adds a member's headers of each committee of rounds first to last to found. Within a
// configuration no committee acts again after its successor, so a bisection finds all.
// Unless base is nil, headers with a later term are ignored.
func (s *memberScan) searchCommittees(
	ctx context.Context, member identity.NodeID, first, last round.Number, base *round.Header, found committeeHeaders,
) (err error) {
	// readTerm returns the configuration and the committee of the newest of count rounds, or nil if the member lacks them.
	readTerm := func(number round.Number, count int) *round.Term {
		requestContext, cancel := context.WithTimeout(ctx, slowMemberTimeout)
		defer cancel()
		reply, readError := s.source.ReadHeadersFrom(requestContext, s.directory.GetRecord(member), number, count)
		err = errors.Join(err, readError)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		headers := slices.DeleteFunc(reply.Headers, func(header *round.Header) bool { return base != nil && header.Term.Compare(base.Term) > 0 })
		for _, header := range headers {
			found.addHeader(header)
		}
		if newest := round.SelectNewest(headers); newest != nil {
			return &round.Term{Configuration: newest.Term.Configuration, Committee: newest.Term.Committee}
		}
		return nil
	}
	// The member lacks both ends of each of unsearched, which says nothing about the rounds between them.
	var unsearched [][2]round.Number
	var bisectRounds func(first, last round.Number, firstTerm, lastTerm *round.Term)
	splitRounds := func(first, last round.Number, firstTerm, lastTerm *round.Term) {
		middle := first + (last-first)/2
		middleTerm := readTerm(middle, 1)
		bisectRounds(first, middle, firstTerm, middleTerm)
		bisectRounds(middle, last, middleTerm, lastTerm)
	}
	bisectRounds = func(first, last round.Number, firstTerm, lastTerm *round.Term) {
		switch {
		case err != nil || last-first <= 1:
		case firstTerm == nil && lastTerm == nil:
			unsearched = append(unsearched, [2]round.Number{first, last})
		case firstTerm == nil || lastTerm == nil || *firstTerm != *lastTerm:
			splitRounds(first, last, firstTerm, lastTerm)
		}
	}
	if first = max(first, s.oldestRounds[member]); first > last {
		return nil
	}
	// The member may have pruned further rounds since the poll.
	firstTerm := readTerm(first, 1)
	for step := uint64(1); err == nil && firstTerm == nil && step < last-first; first, step = first+step, 2*step {
		firstTerm = readTerm(first+step, 1)
		bisectRounds(first, first+step, nil, firstTerm)
	}
	bisectRounds(first, last, firstTerm, readTerm(last, 1))
	for count := 0; err == nil && len(unsearched) > 0 && count < maxGapRequestCount; count++ {
		// The shortest range is next, so that a skip of numbers cannot use up the requests before the others.
		slices.SortStableFunc(unsearched, func(a, b [2]round.Number) int { return cmp.Compare(a[1]-a[0], b[1]-b[0]) })
		first, last, unsearched = unsearched[0][0], unsearched[0][1], unsearched[1:]
		if innerCount := last - first - 1; innerCount <= wire.MaxRoundsPerRequest {
			readTerm(first+1, int(innerCount))
		} else {
			splitRounds(first, last, nil, nil)
		}
	}
	return err
}
