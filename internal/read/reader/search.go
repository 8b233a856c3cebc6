package reader

import (
	"context"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// ReadHeader returns the header with the given ID. A zero id.Hash selects the chain's variant.
func (r *Reader) ReadHeader(ctx context.Context, id round.ID) (*round.Header, error) {
	if id.Hash == (round.Hash{}) {
		return r.readChainHeader(ctx, id.Number, nil)
	}
	return r.findHeader(ctx, id.Number, func(header *round.Header) bool { return header.ID == id })
}

// readChainHeader returns the variant that a checkpoint counts, or else that from which the newest header
// descends, which need not be that of the highest term. newest is read if it is nil and needed.
func (r *Reader) readChainHeader(ctx context.Context, number round.Number, newest *round.Header) (*round.Header, error) {
	variants, err := r.ReadHeaders(ctx, number, 1)
	if err != nil {
		return nil, err
	}
	if newest == nil {
		newest, err = r.ReadNewestHeader(ctx)
		if err != nil {
			return nil, err
		}
	}
	if round.SelectNewest(variants).Term.Compare(newest.Term) < 0 {
		// The one node that answered may not know that its variant is superseded.
		variants, err = r.addVariants(ctx, number, variants)
		if err != nil {
			return nil, err
		}
	}
	counted := r.findCountedEnd(ctx, number, variants, newest)
	switch highest := round.SelectNewest(variants); {
	case counted.Number == number:
		return r.ReadHeader(ctx, counted)
	case counted.Number > number && len(variants) > 1: // Its child counts too, and selects it below.
	case highest.Term.Compare(newest.Term) >= 0:
		return highest, nil
	case number == newest.Number:
		return newest, nil
	case number > newest.Number:
		return nil, fmt.Errorf("%w: round %d has only a superseded header, and the newest round is %d", ErrUnavailable, number, newest.Number)
	case !slices.ContainsFunc(variants, func(variant *round.Header) bool { return variant.Term != highest.Term }):
		return highest, nil
	}
	child, err := r.readChainHeader(ctx, number+1, newest)
	if err != nil {
		return nil, err
	}
	return r.findHeader(ctx, number, func(header *round.Header) bool { return header.ID == child.GetParentID() })
}

// findCountedEnd returns checkpoint.Contents.GetEndOfRun for a round with these variants, or the zero ID unless it is known to
// count. The publisher key can sign a newest header with any ancestors, so several variants are a reason to read the checkpoint.
func (r *Reader) findCountedEnd(ctx context.Context, number round.Number, variants []*round.Header, newest *round.Header) round.ID {
	if known := r.getCheckpoint(); len(variants) > 1 && (known == nil || known.Round.Number < number) {
		_, _ = r.readCheckpointAt(ctx, newest) // A network need not have a checkpoint.
	}
	committed := r.getCheckpoint()
	if committed == nil || !committed.CountsRound(number) || committed.PrecedesLaunch(r.GetNetwork().Parameters) {
		return round.ID{}
	}
	if end := committed.GetEndOfRun(number); end.Hash != (round.Hash{}) {
		return end
	}
	return round.ID{}
}

// addVariants returns known with the further headers of a round that any of several members has.
func (r *Reader) addVariants(ctx context.Context, number round.Number, known []*round.Header) ([]*round.Header, error) {
	queryContext, cancel := r.withTimeout(ctx, r.timeout, fmt.Sprintf("no node supplied the headers of round %d", number))
	defer cancel()
	answers, err := r.collectHeaders(queryContext, number, 1, absenceQuorum, nil)
	added := slices.DeleteFunc(answers.headers, func(header *round.Header) bool {
		return slices.ContainsFunc(known, func(other *round.Header) bool { return other.ID == header.ID })
	})
	if err == nil {
		err = r.proveHeaders(ctx, added)
	}
	return append(known, slices.DeleteFunc(added, r.isUnproven)...), err
}

// ReadHeaders returns signed headers of up to count rounds from first on, with
// all variants that the answering nodes have. At least one is of round first.
// count is 1 to wire.MaxRoundsPerRequest.
func (r *Reader) ReadHeaders(ctx context.Context, first round.Number, count int) ([]*round.Header, error) {
	return r.findHeaders(ctx, first, count, func(header *round.Header) bool { return header.Number == first })
}

// ReadHeadersIncluding is ReadHeaders, but requires the header of id instead of one of round first.
func (r *Reader) ReadHeadersIncluding(ctx context.Context, first round.Number, count int, id round.ID) ([]*round.Header, error) {
	return r.findHeaders(ctx, first, count, func(header *round.Header) bool { return header.ID == id })
}

func (r *Reader) findHeader(ctx context.Context, number round.Number, isMatch func(*round.Header) bool) (*round.Header, error) {
	headers, err := r.findHeaders(ctx, number, 1, isMatch)
	return round.SelectNewest(slices.DeleteFunc(headers, func(header *round.Header) bool { return !isMatch(header) })), err
}

// SearchHeaders returns headers of up to count rounds from first on. isMatch is
// true for at least one. A revoked key may have signed them, so the caller must link
// them to a header that counts.
func (r *Reader) SearchHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool) ([]*round.Header, error) {
	if first == 0 || remote.NewHeadersRequest(0, first, count).Validate() != nil {
		return nil, fmt.Errorf("%w: round number %d or count %d is out of range", ErrUnknown, first, count)
	}
	if r.cache != nil {
		return r.searchCachedHeaders(ctx, first, count, isMatch)
	}
	return r.searchHeaders(ctx, first, count, isMatch)
}

func (r *Reader) searchHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool) ([]*round.Header, error) {
	hasMatch := func(headers []*round.Header) bool { return slices.ContainsFunc(headers, isMatch) }
	timeout := r.timeout
	if r.host.Store != nil {
		timeout = nodeSearchTimeout
		if stored := r.readStoredHeaders(first, count); hasMatch(stored) {
			return stored, nil
		}
	}
	ctx, cancel := r.withTimeout(ctx, timeout, fmt.Sprintf("no member or bootstrap node supplied the header of round %d", first))
	defer cancel()
	hasSources := r.prepareSources()
	for pass := 1; ; pass++ {
		answers, err := r.collectHeaders(ctx, first, count, pass*absenceQuorum, func(headers []*round.Header) bool {
			if !hasMatch(headers) {
				r.startDirectoryDownload(directoryLifetime, true) // The bootstrap nodes may all be catching up.
			}
			return hasMatch(headers)
		})
		switch {
		case err != nil:
		case hasMatch(answers.headers):
			_, err = receiveValue(ctx, r, hasSources)
			return answers.headers, err
		default:
			r.readClaimedFloors(ctx, answers)
			if err = r.checkFloor(first); err == nil {
				r.widenSources()
				err = r.waitForMembers(ctx)
			}
			if err == nil && pass == searchPassCount-1 {
				_, err = r.replaceSample(ctx)
			}
		}
		if err == nil && pass >= searchPassCount && !answers.isPartial {
			err = fmt.Errorf("%w: none of %d nodes has that header of round %d", ErrUnavailable, len(answers.oldestRounds), first)
		}
		if err == nil {
			err = r.waitToRetry(ctx, pass)
		}
		if err != nil {
			return nil, err
		}
	}
}

// readStoredHeaders leaves out what a key rotation has revoked since, and what it cannot read, which peers then supply.
func (r *Reader) readStoredHeaders(first round.Number, count int) (headers []*round.Header) {
	rounds, _ := r.host.Store.ListRounds(first, first+uint64(count)-1)
	for _, stored := range rounds {
		for _, variant := range stored.Variants {
			if header, err := r.host.Store.ReadHeader(round.ID{Number: stored.Number, Hash: variant.Hash}); err != nil {
				r.callEngine(func(engine *fetch.Engine) {
					engine.GetContext().Notify(fetch.DamageFound{Number: stored.Number, Err: err})
				})
			} else if !r.GetNetwork().IsHeaderRevoked(header) {
				headers = append(headers, header)
			}
		}
	}
	return headers
}
