package listing

import (
	"context"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/summary"
)

const (
	// prefetchAllowance bounds the summaries of each level that are read ahead below one span. A sparse
	// namespace thus has all its paths read at once, and a busy one delays its first entry little.
	prefetchAllowance = 4
	// sharedSummaryTimeout leaves a page of a Catalog the time to record that a summary is unreadable.
	sharedSummaryTimeout = 15 * time.Second
	// summaryLifetime bounds how long a Catalog keeps that result.
	summaryLifetime = 2 * time.Minute
)

// spanNode is a span that may have entries of the namespace.
type spanNode struct {
	checkpoint.Span
	// wait is nil until the read of the summary has started. The other fields are valid after it.
	wait   func()
	isRead bool
	// children are the summary's spans that are left to visit.
	children []*spanNode
}

// listRoots returns the roots of the index that end at or after round first.
func (p *pass) listRoots(first round.Number) []*spanNode {
	if p.Namespace == "" {
		return nil
	}
	return p.newNodes(p.committed.Index, first)
}

func (p *pass) newNodes(spans []checkpoint.Span, first round.Number) (nodes []*spanNode) {
	for _, span := range spans {
		if span.Last >= max(first, p.committed.GetFloor()) {
			nodes = append(nodes, &spanNode{Span: span})
		}
	}
	return nodes
}

// visitRounds adds each round from p.first on that may have an entry, and the checkpoint's own round.
func (p *pass) visitRounds(ctx context.Context) error {
	next, roots := p.first, p.listRoots(p.first)
	p.startReads(ctx, roots, prefetchAllowance)
	for index, root := range roots {
		p.prepareVisit(ctx, roots[index+1:])
		// The scan below the floor ends with the proof of expiry.
		if err := p.scanRounds(ctx, next, max(root.First, p.committed.GetFloor())-1); err != nil {
			return err
		}
		if err := p.visitSpan(ctx, root); err != nil {
			return err
		}
		next = root.Last + 1
	}
	return p.scanRounds(ctx, min(next, p.committed.Round.Number), p.committed.Round.Number)
}

// visitSpan requires that the read of node's summary has started, if it has one.
func (p *pass) visitSpan(ctx context.Context, node *spanNode) error {
	switch {
	case node.Level == 0 && node.Last < p.committed.Round.Number && p.committed.CountsRound(node.Last):
		return p.addRound(ctx, &countedRound{ID: node.Round})
	case node.SummaryBytes == 0:
		return nil
	}
	if node.wait(); !node.isRead {
		p.readChildren(ctx, node, 0) // An outage of this client may have failed all reads ahead.
	}
	if !node.isRead {
		return p.scanRounds(ctx, max(p.first, node.First, p.committed.GetFloor()), node.Last)
	}
	children := node.children
	node.children = nil
	p.startReads(ctx, children, prefetchAllowance)
	for index, child := range children {
		p.prepareVisit(ctx, children[index+1:])
		if err := p.visitSpan(ctx, child); err != nil {
			return err
		}
	}
	return nil
}

// prepareVisit reads the summaries below the first of nodes ahead, so that the windows do not drain before its visit.
func (p *pass) prepareVisit(ctx context.Context, nodes []*spanNode) {
	if len(nodes) == 0 || nodes[0].wait == nil || nodes[0].Level == 1 {
		return
	}
	node, waitForSummary := nodes[0], nodes[0].wait
	node.wait = p.Source.StartTask(func() {
		waitForSummary()
		p.startReads(ctx, node.children, prefetchAllowance)
	})
}

func (p *pass) startReads(ctx context.Context, nodes []*spanNode, allowance int) {
	for _, node := range nodes {
		if node.wait == nil && node.SummaryBytes > 0 {
			node.wait = p.Source.StartTask(func() { p.readChildren(ctx, node, allowance) })
		}
	}
}

// readChildren reads the summary of node, and starts those of its children if they are at most allowance.
func (p *pass) readChildren(ctx context.Context, node *spanNode, allowance int) {
	read := p.readSummary(ctx, node.Span)
	if read == nil {
		return
	}
	node.isRead, node.children = true, p.newNodes(read.SelectSpans(summary.ComputeTag(p.Namespace)), p.first)
	if count := len(node.children); 0 < count && count <= allowance {
		p.startReads(ctx, node.children, allowance/count)
	}
}

// readSummary returns nil if span has no readable summary. The reason is irrelevant, because a scan replaces it.
func (p *pass) readSummary(ctx context.Context, span checkpoint.Span) *summary.Summary {
	switch {
	case span.SummaryBytes == 0 || !p.committed.CountsRound(span.Round.Number):
		return nil
	case p.shared == nil:
		return downloadSummary(ctx, p.Source, span)
	}
	read, _ := p.shared.summaries.Get(ctx, span, func(ctx context.Context) (*summary.Summary, error) {
		readContext, cancel := context.WithTimeout(ctx, sharedSummaryTimeout)
		defer cancel()
		return downloadSummary(readContext, p.Source, span), ctx.Err()
	})
	return read
}

func downloadSummary(ctx context.Context, source Source, span checkpoint.Span) *summary.Summary {
	isMatch := func(header *round.Header) bool { return header.ID == span.Round }
	headers, err := source.SearchHeaders(ctx, span.Round.Number, 1, isMatch)
	if err != nil {
		return nil
	}
	encoded, err := source.ReadPayload(ctx, headers[slices.IndexFunc(headers, isMatch)], span.GetSummaryExtent())
	if err != nil {
		return nil
	}
	decoded, _ := summary.Decode(span, encoded)
	return decoded
}

// findAnchor returns a counted round from number on, as low as the index and earlier walks show one.
func (p *pass) findAnchor(ctx context.Context, number round.Number) round.ID {
	anchor := p.anchors.findLowest(number, p.committed.Round)
	for nodes := p.listRoots(number); len(nodes) > 0 && anchor.Number > number; {
		span := nodes[0].Span
		if span.Round.Number < anchor.Number && p.committed.CountsRound(span.Round.Number) {
			anchor = span.Round
		}
		if nodes = nil; span.First < anchor.Number {
			if read := p.readSummary(ctx, span); read != nil {
				nodes = p.newNodes(read.Spans, number)
			}
		}
	}
	return anchor
}
