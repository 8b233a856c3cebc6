package indexing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/summary"
)

const (
	// maxFailureCount failed attempts, each after another commit, make the builder continue without what it cannot read.
	// A part is then listed as having any namespace, and the rounds up to a lost header get no span.
	maxFailureCount = 8
	// A span that maxWaitCount checkpoints have not listed is planned again, since one of its parts may be lost by now.
	maxWaitCount = 64
)

// Builder prepares the spans of one term.
type Builder struct {
	source    Source
	committed *checkpoint.Checkpoint
	// headers has the counted rounds that are read and have no span yet, in ascending order.
	headers []*round.Header
	// skippedRound is the highest round that was given up without a span, or 0.
	skippedRound                 round.Number
	next                         *plan
	isReading                    bool
	headerFailures, partFailures failureCounter
}

// NewBuilder returns the builder of the term that committed starts.
func NewBuilder(source Source, committed *checkpoint.Checkpoint) *Builder {
	return &Builder{source: source, committed: committed}
}

// GetSummary returns the bytes with which a round's payload should start, or nil. They are shorter than a row.
func (b *Builder) GetSummary() []byte {
	if b == nil || b.next == nil || b.next.Round.Number > 0 {
		return nil
	}
	return b.next.encoded
}

// MarkSigned records that the payload of round id, of the builder's term, starts with encoded, an earlier result of GetSummary.
func (b *Builder) MarkSigned(id round.ID, encoded []byte) {
	if len(encoded) > 0 && slices.Equal(encoded, b.GetSummary()) {
		b.next.Round, b.next.SummaryBytes = id, len(encoded)
	}
}

// GetCandidate returns the span that the next checkpoint can add, if there is one.
func (b *Builder) GetCandidate() (_ checkpoint.Span, ok bool) {
	if b == nil || b.next == nil || !b.committed.CountsRound(b.next.Round.Number) {
		return checkpoint.Span{}, false
	}
	return b.next.Span, true
}

// ApplyCheckpoint takes each later checkpoint of the term.
func (b *Builder) ApplyCheckpoint(committed *checkpoint.Checkpoint) {
	b.committed = committed
	if b.isReading || b.next != nil && b.keepsPlan() {
		return
	}
	if b.next = planMerge(committed.Index); b.next != nil {
		b.readParts(nil, false)
	} else if first := b.getFirstRound(); first+summary.MaxSpanCount-1 <= committed.Round.Number {
		b.readHeaders(first)
	}
}

// keepsPlan counts a checkpoint against b.next, and reports whether a later one may still list it.
func (b *Builder) keepsPlan() bool {
	next, committed := b.next, b.committed
	next.waitCount++
	isListed := slices.ContainsFunc(committed.Index, func(root checkpoint.Span) bool { return root.First <= next.First && next.Last <= root.Last })
	return !isListed && !committed.IsAborted(next.Round.Number) && next.Last >= committed.GetFloor() && next.waitCount < maxWaitCount
}

// getFirstRound returns the start of the next span of level 1.
func (b *Builder) getFirstRound() round.Number {
	committed := b.committed
	first := max(getOldestRound(committed.Contents), b.skippedRound+1)
	if count := len(committed.Index); count > 0 {
		first = max(first, committed.Index[count-1].Last+1)
	}
	if first+maxBacklogRounds < committed.Round.Number {
		// Halving the backlog keeps the following spans adjacent, since they have time to catch up.
		b.skippedRound = committed.Round.Number - maxBacklogRounds/2
		return b.skippedRound + 1
	}
	return first
}

// readHeaders completes b.headers from round first on, and then plans a span of level 1.
func (b *Builder) readHeaders(first round.Number) {
	b.headers = slices.DeleteFunc(b.headers, func(header *round.Header) bool { return header.Number < first })
	unread := first
	if count := len(b.headers); count > 0 {
		unread = b.headers[count-1].Number + 1
	}
	b.isReading = true
	readChain(b.source, b.committed.Contents, unread, func(headers []*round.Header, unreadRound round.Number) {
		if b.isReading = false; unreadRound > 0 {
			if b.headerFailures.recordFailure() {
				b.skippedRound = unreadRound
			}
			return
		}
		b.headers, b.headerFailures = append(b.headers, headers...), 0
		if b.next = planLeaf(first, b.headers); b.next != nil {
			b.readParts(nil, false)
		}
	})
}

// readParts continues after the parts with contents, and then encodes the summary of b.next. After a failure, the
// next commit plans it again. isLastAttempt is set once that has happened too often.
func (b *Builder) readParts(contents []summary.Contents, isLastAttempt bool) {
	next := b.next
	if b.isReading = len(contents) < len(next.parts); !b.isReading {
		if b.partFailures = 0; next.parts != nil {
			next.encoded = summary.Encode(next.parts, contents)
		}
		return
	}
	readContents(b.source, next.parts[len(contents)], b.headers, func(read summary.Contents, isRead bool) {
		if isRead || isLastAttempt || b.partFailures.recordFailure() {
			b.readParts(append(contents, read), isLastAttempt || !isRead)
		} else {
			b.next, b.isReading = nil, false
		}
	})
}

// failureCounter counts the consecutive failures of a read.
type failureCounter int

// recordFailure reports whether the read is given up.
func (c *failureCounter) recordFailure() (isFinal bool) {
	*c = (*c + 1) % maxFailureCount
	return *c == 0
}
