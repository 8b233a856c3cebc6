package indexing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/summary"
)

const (
	// A span of level 1 ends after summary.MaxSpanCount rounds with an index, or after maxLeafRounds round numbers.
	// A reader follows the headers through about as many, because the newest rounds have no span yet.
	maxLeafRounds = 512
	// mergeCount roots of one level are merged, which keeps the checkpoint small.
	mergeCount = 8
	// Roots that cover finalSpanRounds together are merged for the last time.
	finalSpanRounds = 16384
	// maxBacklogRounds bounds the rounds that await a span. Earlier ones stay without, as after an upgrade.
	// Both limits together leave a margin below checkpoint.MaxSpanAge.
	maxBacklogRounds = 2048
)

// plan is a span that is yet to be committed.
type plan struct {
	// Round and SummaryBytes are zero until the summary's round is signed. A span without a summary has its Round at once.
	checkpoint.Span
	// parts are the spans of the summary, and nil if there is none. At level 1, headers are theirs.
	parts   []checkpoint.Span
	headers []*round.Header
	// encoded is nil until the contents of all parts are read.
	encoded []byte
}

// planMerge returns the span that replaces the newest roots of committed, or nil if none is due.
func planMerge(committed *checkpoint.Checkpoint) *plan {
	roots := committed.Index
	start := len(roots)
	for ; start > 0 && len(roots)-start < summary.MaxSpanCount; start-- {
		root := roots[start-1]
		isAdjacent := start == len(roots) || root.Last+1 == roots[start].First
		if !isAdjacent || root.Last-root.First+1 >= finalSpanRounds || root.Level == checkpoint.MaxSpanLevel || !committed.CanAddSpan(root.First) {
			break
		}
	}
	if roots = roots[start:]; len(roots) == 0 {
		return nil
	}
	newest := roots[len(roots)-1]
	if newest.Last-roots[0].First+1 < finalSpanRounds {
		roots = roots[max(0, len(roots)-mergeCount):]
		if len(roots) < mergeCount || slices.ContainsFunc(roots, func(root checkpoint.Span) bool { return root.Level != newest.Level }) {
			return nil
		}
	}
	merged := &plan{Span: checkpoint.Span{First: roots[0].First, Last: newest.Last, Round: newest.Round}}
	for _, root := range roots {
		if merged.Level = max(merged.Level, root.Level+1); root.SummaryBytes > 0 {
			merged.parts, merged.Round = roots, round.ID{}
		}
	}
	return merged
}

// planLeaf returns the span of level 1 that starts at round first, or nil if none is due.
// headers are those of the counted rounds from first on, in ascending order.
func planLeaf(first round.Number, headers []*round.Header) *plan {
	leaf := &plan{Span: checkpoint.Span{First: first, Level: 1}}
	for _, header := range headers {
		if leaf.Last = header.Number; header.IndexBytes > 0 {
			leaf.parts = append(leaf.parts, checkpoint.Span{First: header.Number, Last: header.Number, Round: header.ID})
			leaf.headers = append(leaf.headers, header)
		}
		if len(leaf.parts) == summary.MaxSpanCount || leaf.Last-first+1 >= maxLeafRounds {
			if leaf.parts == nil {
				leaf.Round = header.ID
			}
			return leaf
		}
	}
	return nil
}
