package indexing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/summary"
)

// maxCheckedRounds bounds the headers that one check reads.
const maxCheckedRounds = 2 * maxBacklogRounds

// CheckSpan calls onFinished with whether span omits no retained entry of committed, and names only its counted rounds.
// isValid is also false if something is unreadable. The reads run one after another, so that they delay no new round.
func CheckSpan(source Source, committed checkpoint.Contents, span checkpoint.Span, onFinished func(isValid bool)) {
	first := max(span.First, getOldestRound(committed))
	lowest := span.Round.Number
	if span.Level == 1 {
		lowest = first
	}
	if span.Level == 0 || first > span.Last || !committed.CountsRound(span.Round.Number) || committed.Round.Number-lowest > maxCheckedRounds {
		onFinished(false)
		return
	}
	readChain(source, committed, lowest, func(headers []*round.Header, unreadRound round.Number) {
		parts, isCovered := listParts(committed.Index, headers, span, first)
		switch {
		case unreadRound > 0 || findHeader(headers, span.Round) == nil || !isCovered:
			onFinished(false)
		case span.SummaryBytes == 0:
			onFinished(!slices.ContainsFunc(parts, mayHaveEntries))
		default:
			readSummary(source, span, func(read *summary.Summary) {
				// The summary may start with spans that have expired since.
				if read == nil || !slices.Equal(checkpoint.Index(read.Spans).DropBefore(first), parts) {
					onFinished(false)
				} else {
					checkParts(source, read, len(read.Spans)-len(parts), headers, onFinished)
				}
			})
		}
	})
}

// listParts returns the spans that the summary of span must have from round first on. isCovered is false if the roots leave out a round.
func listParts(roots checkpoint.Index, headers []*round.Header, span checkpoint.Span, first round.Number) (parts checkpoint.Index, isCovered bool) {
	if span.Level == 1 {
		for _, header := range headers {
			if header.Number <= span.Last && header.IndexBytes > 0 {
				parts = append(parts, getRoundSpan(header))
			}
		}
		return parts, true
	}
	for _, root := range roots.DropBefore(first) {
		if root.First <= first && root.Last <= span.Last {
			parts, first = append(parts, root), root.Last+1
		}
	}
	return parts, first > span.Last
}

// checkParts compares the spans of checked from index on with their contents.
func checkParts(source Source, checked *summary.Summary, index int, headers []*round.Header, onFinished func(isValid bool)) {
	for index < len(checked.Spans) && checked.Includes(index, unknownContents) {
		index++
	}
	if index == len(checked.Spans) {
		onFinished(true)
		return
	}
	readContents(source, checked.Spans[index], headers, func(contents summary.Contents, _ bool) {
		if checked.Includes(index, contents) {
			checkParts(source, checked, index+1, headers, onFinished)
		} else {
			onFinished(false)
		}
	})
}
