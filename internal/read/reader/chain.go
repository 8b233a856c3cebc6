package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// maxBranchCount bounds the branches that are read to resolve one reference.
const maxBranchCount = 16

// branch maps the hash of a header to the hash of its child. A header has
// several children only if the publisher equivocated.
type branch map[round.Hash]round.Hash

// chain follows parent hashes forward from a header.
type chain struct {
	reader *Reader
	tip    *round.Header
	// ahead holds prefetched headers of later rounds.
	ahead []*round.Header
	// choices holds the steps that are decided.
	choices branch
	// resolveFork supplies choices at the first fork. If it is nil, the chain takes
	// the likeliest child, records each step in choices, and adds the branches of
	// the other children to alternatives.
	resolveFork  func(context.Context) (branch, error)
	alternatives []branch
	// asksSeveralNodes is set if no single node may hide a child.
	asksSeveralNodes bool
	// mayHaveOtherVariant is set once a later round than the first has contradicted the reference.
	mayHaveOtherVariant bool
}

// WalkReference calls visit, in order, for each round that holds bytes of
// reference. It reads only headers, unless the publisher equivocated.
func (r *Reader) WalkReference(ctx context.Context, reference round.Reference, visit func(*round.Header, round.Extent) error) error {
	rounds, err := r.openChain(ctx, reference)
	if err != nil {
		return err
	}
	return rounds.walkRange(ctx, reference, 0, reference.Length, visit)
}

func (r *Reader) openChain(ctx context.Context, reference round.Reference) (*chain, error) {
	header, err := r.findHeader(ctx, reference.Round.Number, func(header *round.Header) bool { return header.ID == reference.Round })
	return &chain{reader: r, tip: header, resolveFork: func(ctx context.Context) (branch, error) { return r.findBranch(ctx, header, reference) }}, err
}

// walkRange visits the extents that hold bytes start to end of reference, whose first round is tip.
func (c *chain) walkRange(ctx context.Context, reference round.Reference, start, end int64, visit func(*round.Header, round.Extent) error) error {
	fullRoundBytes := int64(c.reader.GetNetwork().MaxRows * round.RowPayloadBytes)
	for position := int64(0); ; {
		extent, err := reference.Locate(c.tip, position)
		if err != nil {
			return c.explainMismatch(reference, err)
		}
		if first, last := max(start, position), min(end, position+int64(extent.Length)); first < last {
			err = visit(c.tip, round.Extent{Offset: extent.Offset + int(first-position), Length: int(last - first)})
		}
		position += int64(extent.Length)
		if err != nil || position >= end {
			return err
		}
		if err := c.advance(ctx, (end-position)/fullRoundBytes+1); err != nil {
			return err
		}
	}
}

// explainMismatch wraps cause in ErrUnknown only if tip is the header that reference
// names. A later round may have a variant that no node supplied.
func (c *chain) explainMismatch(reference round.Reference, cause error) error {
	if c.tip.ID == reference.Round {
		return fmt.Errorf("%w: %w", ErrUnknown, cause)
	}
	c.mayHaveOtherVariant = true
	return fmt.Errorf("%w: %w", ErrUnavailable, cause)
}

// advance moves tip to its child, and prefetches expectedCount rounds if needed.
func (c *chain) advance(ctx context.Context, expectedCount int64) (err error) {
	if !slices.ContainsFunc(c.ahead, c.isCandidate) {
		count := int(min(expectedCount+1, wire.MaxRoundsPerRequest))
		c.ahead, err = c.reader.findHeaders(ctx, c.tip.Number+1, count, c.isCandidate)
		if err != nil {
			return err
		}
	}
	if c.asksSeveralNodes {
		if c.ahead, err = c.reader.addVariants(ctx, c.tip.Number+1, c.ahead); err != nil {
			return err
		}
	}
	children := c.listCandidates()
	if len(children) > 1 && c.resolveFork != nil {
		c.choices, err = c.resolveFork(ctx)
		if err != nil {
			return err
		}
		c.resolveFork = nil
		return c.advance(ctx, expectedCount)
	}
	if c.resolveFork == nil {
		c.recordChoice(children)
	}
	c.tip = children[0]
	return nil
}

func (c *chain) isCandidate(header *round.Header) bool {
	chosen, isDecided := c.choices[c.tip.Hash]
	return header.Continues(c.tip) && (!isDecided || header.Hash == chosen)
}

// listCandidates returns the possible children of tip, starting with one that the chain continues from.
func (c *chain) listCandidates() (children []*round.Header) {
	for _, header := range c.ahead {
		if !c.isCandidate(header) {
			continue
		}
		if slices.ContainsFunc(c.ahead, func(other *round.Header) bool { return other.ParentHash == header.Hash }) {
			children = slices.Insert(children, 0, header)
		} else {
			children = append(children, header)
		}
	}
	return children
}

func (c *chain) recordChoice(children []*round.Header) {
	for _, other := range children[1:min(len(children), 1+maxBranchCount-len(c.alternatives))] {
		alternative := maps.Clone(c.choices)
		alternative[c.tip.Hash] = other.Hash
		c.alternatives = append(c.alternatives, alternative)
	}
	c.choices[c.tip.Hash] = children[0].Hash
}

// findBranch returns the branch from first on that holds the bytes of reference.
// A reference names only its first header, so its digest decides, and each branch
// is read in full before any byte after the fork is written.
func (r *Reader) findBranch(ctx context.Context, first *round.Header, reference round.Reference) (branch, error) {
	var unavailable error
	pending := []branch{{}}
	for index := 0; index < len(pending); index++ {
		if index == maxBranchCount {
			return nil, fmt.Errorf("%w: the publisher signed more than %d branches after round %d", ErrUnavailable, maxBranchCount, first.Number)
		}
		trial := &chain{reader: r, tip: first, choices: pending[index], asksSeveralNodes: r.host.Store == nil}
		switch err := r.fetchChain(ctx, trial, reference, io.Discard); {
		case err == nil:
			return trial.choices, nil
		case errors.Is(err, ErrUnavailable):
			unavailable = err
		default:
			return nil, err
		}
		pending = append(pending, trial.alternatives...)
	}
	return nil, unavailable
}
