package reader

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// maxProvenHeaders bounds Reader.proven. It covers a default retention window.
const maxProvenHeaders = 1 << 17

// Whoever has a revoked key can sign any header for an old round number. Such a
// header counts only if it is certified, is one that the revocation names, or
// is an ancestor of a header that counts.

// findHeaders is SearchHeaders without the unproven headers of a revoked key.
func (r *Reader) findHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool) ([]*round.Header, error) {
	isRejected := map[round.ID]bool{}
	for range searchPassCount {
		headers, err := r.SearchHeaders(ctx, first, count, func(header *round.Header) bool { return isMatch(header) && !isRejected[header.ID] })
		if err == nil {
			err = r.proveHeaders(ctx, headers)
		}
		if err != nil {
			return nil, err
		}
		for _, header := range headers {
			isRejected[header.ID] = r.isUnproven(header)
		}
		headers = slices.DeleteFunc(headers, r.isUnproven)
		if slices.ContainsFunc(headers, isMatch) {
			return headers, nil
		}
	}
	return nil, fmt.Errorf("%w: nodes supplied only unproven headers of round %d, whose key is revoked", ErrUnavailable, first)
}

func (r *Reader) isUnproven(header *round.Header) bool {
	file := r.GetNetwork()
	return file.IsKeyRevoked(header.Term.Configuration) && !file.IsAnchor[header.ID] && !r.proven.Contains(header.ID)
}

// proveHeaders adds to Reader.proven those of headers that count. It reads later
// headers until one at or above the highest of them does.
func (r *Reader) proveHeaders(ctx context.Context, headers []*round.Header) (err error) {
	parents := map[round.ID]round.ID{}
	var highest round.Number
	for page := slices.Clone(headers); slices.ContainsFunc(headers, r.isUnproven); {
		slices.SortFunc(page, func(a, b *round.Header) int { return cmp.Compare(b.Number, a.Number) })
		highest = cmp.Or(highest, page[0].Number)
		for _, header := range page {
			parents[header.ID] = header.GetParentID()
		}
		isDecided := false
		for _, header := range page {
			if !r.isUnproven(header) || r.isAnchor(ctx, header) {
				// An anchor is superseded, so the chain's header of its round may still need a descendant.
				isDecided = isDecided || header.Number >= highest && !r.GetNetwork().IsAnchor[header.ID]
				r.markProven(header.ID, parents)
			}
		}
		if isDecided {
			break
		}
		next := page[0].Number + 1
		page, err = r.SearchHeaders(ctx, next, wire.MaxRoundsPerRequest, func(header *round.Header) bool { return header.Number == next })
		if err != nil {
			return err
		}
	}
	return nil
}

// markProven adds id and its ancestors to Reader.proven, and removes them from parents.
func (r *Reader) markProven(id round.ID, parents map[round.ID]round.ID) {
	for id.Number > 0 {
		parent := parents[id]
		delete(parents, id)
		r.proven.Add(id, struct{}{})
		id = parent
	}
}

func (r *Reader) isAnchor(ctx context.Context, header *round.Header) bool {
	configuration, _ := r.GetNetwork().GetConfiguration(header.Term.Configuration) // The header is verified.
	if last := configuration.LastHeader; last == nil || header.Number >= last.Number {
		return last != nil && last.ID == header.ID
	}
	return r.isCertified(ctx, header)
}
