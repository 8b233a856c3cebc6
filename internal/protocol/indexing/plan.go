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
	maxBacklogRounds = 2048
)

// plan is a span that is yet to be committed.
type plan struct {
	// Round and SummaryBytes are zero until the summary's round is signed. A span without a summary has its Round at once.
	checkpoint.Span
	// parts are the spans of the summary, and nil if there is none.
	parts []checkpoint.Span
	// encoded is nil until the contents of all parts are read.
	encoded []byte
	// waitCount is the number of checkpoints since.
	waitCount int
}

func getOldestRound(committed checkpoint.Contents) round.Number {
	return max(committed.Retention.Floor, committed.FirstRound)
}

func getRoundSpan(header *round.Header) checkpoint.Span {
	return checkpoint.Span{First: header.Number, Last: header.Number, Round: header.ID}
}

func mayHaveEntries(span checkpoint.Span) bool { return span.Level == 0 || span.SummaryBytes > 0 }

// planMerge returns the span that replaces the newest of roots, or nil if none is due.
func planMerge(roots checkpoint.Index) *plan {
	start := len(roots)
	for ; start > 0 && len(roots)-start < summary.MaxSpanCount; start-- {
		root := roots[start-1]
		isAdjacent := start == len(roots) || root.Last+1 == roots[start].First
		if !isAdjacent || root.Last-root.First+1 >= finalSpanRounds || root.Level == checkpoint.MaxSpanLevel {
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
		if merged.Level = max(merged.Level, root.Level+1); mayHaveEntries(root) {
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
			leaf.parts = append(leaf.parts, getRoundSpan(header))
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
