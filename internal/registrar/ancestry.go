package registrar

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// ancestorPageRounds headers are read at a time where no certificate allows a skip.
const ancestorPageRounds = wire.MaxRoundsPerRequest

// getMedian returns a number that more than half of numbers reach, or 0 if there are none.
func getMedian(numbers []round.Number) round.Number {
	if len(numbers) == 0 {
		return 0
	}
	slices.Sort(numbers)
	return numbers[(len(numbers)-1)/2]
}

// findUndisputedHeader returns the header of the newest round that most members have reached, or nil unless it is that round's only one.
func (s *memberScan) findUndisputedHeader(ctx context.Context) *round.Header {
	var numbers []round.Number
	for _, header := range s.newestHeaders {
		if header != nil {
			numbers = append(numbers, header.Number)
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	if variants, err := s.readVariants(ctx, getMedian(numbers)); err == nil && len(variants) == 1 {
		return variants[0]
	}
	return nil
}

// committeeHeaders maps the hash of a committee to the first maxCommitteeHeaders of its headers that were added.
type committeeHeaders map[round.Hash][]*round.Header

// maxCommitteeHeaders allows for a committee whose last rounds have no certificate.
const maxCommitteeHeaders = 8

func (c committeeHeaders) addHeader(header *round.Header) {
	isSame := func(other *round.Header) bool { return other.ID == header.ID }
	if hash := header.Term.Committee; len(c[hash]) < maxCommitteeHeaders && !slices.ContainsFunc(c[hash], isSame) {
		c[hash] = append(c[hash], header)
	}
}

// addAncestorCommittees adds header and its retained ancestors to ancestors. It returns
// the round of the first ancestor that it could not read, or 0. It skips to earlier rounds that the same
// committee has certified, because no thief of the operator's keys can forge the receipts of genuine voters.
func (s *memberScan) addAncestorCommittees(ctx context.Context, header *round.Header, ancestors committeeHeaders) (unread round.Number) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	oldest := max(1, getMedian(slices.Collect(maps.Values(s.oldestRounds))))
	ancestors.addHeader(header)
	for step := uint64(ancestorPageRounds); header.Number > 1 && !header.Term.IsZero(); {
		if step >= ancestorPageRounds && header.Number > oldest+step {
			if earlier := s.readCertifiedHeader(ctx, header.Number-step, header.Term); earlier != nil {
				header, step = earlier, 2*step
				continue
			}
		}
		if step > ancestorPageRounds {
			step /= 2
			continue
		}
		parent, count := header.GetParentID(), min(ancestorPageRounds, header.Number-1)
		isParent := func(other *round.Header) bool { return other.ID == parent }
		page, err := s.source.SearchHeaders(ctx, header.Number-count, int(count), isParent)
		if err != nil { // Variants of the earlier rounds may have filled the replies.
			page, err = s.source.SearchHeaders(ctx, parent.Number, 1, isParent)
		}
		if errors.Is(err, reader.ErrExpired) {
			break
		} else if err != nil {
			return parent.Number
		}
		for index := slices.IndexFunc(page, isParent); index >= 0; index = slices.IndexFunc(page, isParent) {
			header, parent = page[index], page[index].GetParentID()
			ancestors.addHeader(header)
		}
	}
	return 0
}

// readCertifiedHeader returns a header of a round that the committee of term has certified in that configuration, or nil.
func (s *memberScan) readCertifiedHeader(ctx context.Context, number round.Number, term round.Term) *round.Header {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	variants, _ := s.source.ReadHeaders(ctx, number, 1) // After an error there are none.
	for _, header := range variants {
		if header.Term.Configuration == term.Configuration && header.Term.Committee == term.Committee {
			if _, err := s.source.ReadCertificate(ctx, header); err == nil {
				return header
			}
		}
	}
	return nil
}

// readCommittee returns the committee in the certificate of any of headers, or nil.
// It fails if a node that is up may have one, because the caller takes nil for a reason to revoke the committee.
func (s *memberScan) readCommittee(ctx context.Context, headers []*round.Header) (*membership.Committee, error) {
	for _, header := range headers {
		if found, err := s.source.ReadCertificate(ctx, header); err == nil {
			return found.Committee, nil
		}
	}
	for _, header := range headers {
		found, err := s.source.PollCertificate(ctx, header, certificate.ErrNotCertified)
		if err == nil {
			return found.Committee, nil
		} else if !errors.Is(err, certificate.ErrNotCertified) {
			return nil, err
		}
	}
	return nil, nil
}
