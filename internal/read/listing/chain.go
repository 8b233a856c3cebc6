package listing

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// chainHeaders holds signed headers of the rounds from first on. Any may be absent or of another branch.
type chainHeaders struct {
	first    round.Number
	variants map[round.Number][]*round.Header
	// isExhausted holds the rounds for which a search has confirmed that no node supplies a further header.
	isExhausted map[round.Number]bool
}

func (h *chainHeaders) isNew(header *round.Header) bool {
	return !slices.ContainsFunc(h.variants[header.Number], func(known *round.Header) bool { return known.ID == header.ID })
}

// addResult records the result of a search for new headers of count rounds.
func (h *chainHeaders) addResult(first round.Number, count int, found []*round.Header, err error) {
	for _, header := range found {
		if h.isNew(header) {
			h.variants[header.Number] = append(h.variants[header.Number], header)
		}
	}
	for offset := 0; offset < count && errors.Is(err, reader.ErrAbsent); offset++ {
		h.isExhausted[first+uint64(offset)] = true
	}
}

func hasHash(id round.ID) bool { return id.Hash != round.Hash{} }

// readChain returns the counted rounds from first to last, which counts, in ascending
// order, and the counted round before them.
func (p *pass) readChain(ctx context.Context, first round.Number, last round.ID) ([]*countedRound, round.ID, error) {
	headers, err := p.readPages(ctx, first, last.Number)
	if err != nil {
		return nil, last, err
	}
	var rounds []*countedRound
	id := last
	for ; id.Number >= first; id = p.committed.SkipGap(id) {
		next := &countedRound{ID: id}
		if hasHash(id) {
			p.anchors.addRound(id)
			next.header, next.err = p.findHeader(ctx, id, headers.variants[id.Number])
		} else {
			next.header, next.err = p.findCertifiedHeader(ctx, id.Number, headers)
		}
		if next.err == nil {
			id = next.header.GetParentID()
		} else if id = (round.ID{Number: id.Number - 1}); !isMissing(next.err) {
			return nil, last, next.err
		}
		rounds = append(rounds, next)
		if errors.Is(next.err, reader.ErrExpired) {
			break
		}
	}
	slices.Reverse(rounds)
	return rounds, id, nil
}

// readPages returns the first answer for each page of the counted rounds from first to last. It may be that of a stale node.
func (p *pass) readPages(ctx context.Context, first, last round.Number) (*chainHeaders, error) {
	var starts []round.Number
	for number := first; number <= last; number++ {
		if p.committed.CountsRound(number) {
			starts, number = append(starts, number), number+wire.MaxRoundsPerRequest-1
		}
	}
	headers := &chainHeaders{first: first, variants: map[round.Number][]*round.Header{}, isExhausted: map[round.Number]bool{}}
	var running []*headerPage
	for len(starts)+len(running) > 0 {
		if len(starts) > 0 && len(running) < p.window.getRoundCount()/pageWeight {
			running, starts = append(running, p.startPage(ctx, starts[0], last)), starts[1:]
			continue
		}
		page := running[0]
		if page.wait(); page.err != nil && !isMissing(page.err) {
			return nil, page.err
		}
		headers.addResult(page.first, page.count, page.headers, page.err)
		running = running[1:]
	}
	return headers, nil
}

// headerPage is a request for the headers of count rounds. headers and err are valid after wait.
type headerPage struct {
	first   round.Number
	count   int
	wait    func()
	headers []*round.Header
	err     error
}

func (p *pass) startPage(ctx context.Context, first, last round.Number) *headerPage {
	page := &headerPage{first: first, count: int(min(wire.MaxRoundsPerRequest, last-first+1))}
	page.wait = p.Source.StartTask(func() {
		p.window.measureRead(p.Source, pageWeight, func() {
			page.headers, page.err = p.searchHeaders(ctx, first, page.count, func(*round.Header) bool { return true })
		})
	})
	return page
}

// searchHeaders is Source.SearchHeaders inside Source.ConfirmAbsence.
func (p *pass) searchHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool) (found []*round.Header, err error) {
	err = p.Source.ConfirmAbsence(ctx, func() (err error) {
		found, err = p.Source.SearchHeaders(ctx, first, count, isMatch)
		return err
	})
	return found, err
}

// findHeader returns the header with id, from variants if possible.
func (p *pass) findHeader(ctx context.Context, id round.ID, variants []*round.Header) (_ *round.Header, err error) {
	isMatch := func(header *round.Header) bool { return header.ID == id }
	if !slices.ContainsFunc(variants, isMatch) {
		if variants, err = p.searchHeaders(ctx, id.Number, 1, isMatch); err != nil {
			return nil, err
		}
	}
	return variants[slices.IndexFunc(variants, isMatch)], nil
}

// findCertifiedHeader is for a round below a lost header, whose hash is thus unknown.
// A certificate identifies the variant, since no term supersedes a certified round.
func (p *pass) findCertifiedHeader(ctx context.Context, number round.Number, headers *chainHeaders) (*round.Header, error) {
	count := int(min(wire.MaxRoundsPerRequest, number-headers.first+1)) // One search thus covers a run of lost rounds.
	for checkedCount := 0; ; {
		header, err := p.selectCertified(ctx, number, headers.variants[number][checkedCount:])
		if !errors.Is(err, reader.ErrAbsent) || headers.isExhausted[number] {
			return header, err
		}
		checkedCount = len(headers.variants[number])
		first := number + 1 - uint64(count)
		found, err := p.searchHeaders(ctx, first, count, headers.isNew)
		if headers.addResult(first, count, found, err); errors.Is(err, reader.ErrExpired) && count > 1 {
			count /= 2 // That error concerns only round first.
		} else if err != nil && !errors.Is(err, reader.ErrAbsent) {
			return nil, err
		}
	}
}

// selectCertified returns the one of variants that has a certificate.
func (p *pass) selectCertified(ctx context.Context, number round.Number, variants []*round.Header) (certified *round.Header, err error) {
	failure := fmt.Errorf("%w: no node supplied a certified header of round %d", reader.ErrUnavailable, number)
	if len(variants) == 0 {
		return nil, fmt.Errorf("%w; %w", failure, reader.ErrAbsent)
	}
	err = p.Source.ConfirmAbsence(ctx, func() error {
		for _, header := range variants {
			if _, err := p.Source.ReadCertificate(ctx, header); err == nil {
				certified = header
				return nil
			} else if errors.Is(err, reader.ErrSlowNodes) {
				failure = err
			}
		}
		return failure
	})
	return certified, err
}

// isMissing reports whether err concerns the data that was requested, and not this client's connections.
func isMissing(err error) bool {
	return errors.Is(err, reader.ErrAbsent) || errors.Is(err, reader.ErrExpired)
}
