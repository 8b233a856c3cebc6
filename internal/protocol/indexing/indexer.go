// Package indexing extends the namespace index, which package summary defines, on the active publisher.
//
// It adds one span at a time. After a commit it plans the next, reads the rounds or summaries below it, and offers
// the summary to the next draft. The checkpoint that counts that round also lists the span, so no release,
// vote or acknowledgement ever waits for the index. If the round is given up, the span is planned again.
//
// Every input comes from the committed chain. So a publisher needs no state of its own, and any other continues its work.
package indexing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/summary"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// maxFailureCount failed attempts, each after another commit, make the indexer continue without what it cannot read.
// A part is then listed as having any namespace, and the rounds up to a lost header get no span.
const maxFailureCount = 8

// Source reads the committed chain. Its methods are those of publishing.Source, but may call onFinished before they return.
type Source interface {
	ReadHeaders(id round.ID, first round.Number, onFinished func([]*round.Header))
	ReadPayload(header *round.Header, extent round.Extent, onFinished func([]byte, error))
}

// Indexer is the core.Component that maintains checkpoint.Index.
type Indexer struct {
	source Source
	// term is nil between terms.
	term *indexerTerm
}

// indexerTerm is the state of an Indexer within one term. Reads that outlast the term change only this.
type indexerTerm struct {
	source    Source
	committed *checkpoint.Checkpoint
	// headers has the counted rounds that are read and have no span yet, in ascending order.
	headers []*round.Header
	// lostRound is the highest round whose header was given up, or 0.
	lostRound                    round.Number
	next                         *plan
	isReading                    bool
	headerFailures, partFailures failureCounter
}

// NewIndexer returns an indexer that starts work with core.TermStarted.
func NewIndexer(source Source) *Indexer { return &Indexer{source: source} }

// HandleEvent implements core.Component.
func (i *Indexer) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.TermStarted:
		i.term = &indexerTerm{source: i.source, committed: event.Checkpoint}
	case core.TermEnded:
		i.term = nil
	case core.CheckpointCommitted:
		if i.term != nil {
			i.term.applyCheckpoint(event.Checkpoint)
		}
	}
}

// GetSummary returns the bytes with which a round's payload should start, or nil. They are shorter than a row.
func (i *Indexer) GetSummary() []byte {
	if i.term == nil || i.term.next == nil || i.term.next.Round.Number > 0 {
		return nil
	}
	return i.term.next.encoded
}

// MarkSigned records that the payload of round id, of the current term, starts with encoded, an earlier result of GetSummary.
func (i *Indexer) MarkSigned(id round.ID, encoded []byte) {
	if len(encoded) > 0 && slices.Equal(encoded, i.GetSummary()) {
		i.term.next.Round, i.term.next.SummaryBytes = id, len(encoded)
	}
}

// AmendProposal implements certification.SectionSource.
func (i *Indexer) AmendProposal(committed checkpoint.Contents, next *checkpoint.Contents) (isDue bool) {
	if i.term != nil && i.term.next != nil {
		if span := i.term.next.Span; next.CountsRound(span.Round.Number) && committed.CanAddSpan(span.First) {
			next.Index = next.Index.AddSpan(span)
		}
	}
	next.Index = next.Index.DropBefore(next.Retention.Floor)
	return false
}

func (t *indexerTerm) applyCheckpoint(committed *checkpoint.Checkpoint) {
	t.committed = committed
	if t.isReading {
		return
	}
	if next := t.next; next != nil {
		isAwaited := next.Round.Number == 0 || next.Round.Number > committed.Round.Number || committed.CountsRound(next.Round.Number)
		if isAwaited && !slices.Contains(committed.Index, next.Span) && next.Last >= committed.GetFloor() && committed.CanAddSpan(next.First) {
			return
		}
	}
	if t.next = planMerge(committed); t.next != nil {
		t.readParts()
	} else if t.getFirstRound()+summary.MaxSpanCount-1 <= committed.Round.Number {
		t.readHeaders(committed.Round, nil)
	}
}

// getFirstRound returns the start of the next span of level 1.
func (t *indexerTerm) getFirstRound() round.Number {
	committed := t.committed
	first := max(committed.GetFloor(), committed.FirstRound, t.lostRound+1)
	if count := len(committed.Index); count > 0 {
		first = max(first, committed.Index[count-1].Last+1)
	}
	if first+maxBacklogRounds < committed.Round.Number {
		// Halving the backlog keeps the following spans adjacent, since they have time to catch up.
		t.lostRound = committed.Round.Number - maxBacklogRounds/2
		return t.lostRound + 1
	}
	return first
}

// readHeaders extends t.headers by id, its counted ancestors, and then descendants, which is descending.
func (t *indexerTerm) readHeaders(id round.ID, descendants []*round.Header) {
	first := t.getFirstRound()
	t.headers = slices.DeleteFunc(t.headers, func(header *round.Header) bool { return header.Number < first })
	unread := first
	if count := len(t.headers); count > 0 {
		unread = t.headers[count-1].Number + 1
	}
	if id.Number < unread {
		t.headerFailures = 0
		slices.Reverse(descendants)
		t.headers = slices.DeleteFunc(append(t.headers, descendants...), func(header *round.Header) bool { return header.Number < first })
		if t.next = planLeaf(first, t.headers); t.next != nil {
			t.readParts()
		}
		return
	}
	t.isReading = true
	t.source.ReadHeaders(id, unread, func(headers []*round.Header) {
		t.isReading = false
		next := id
		for header := findHeader(headers, next); header != nil && next.Number >= unread; header = findHeader(headers, next) {
			descendants, next = append(descendants, header), t.committed.SkipGap(header.GetParentID())
		}
		if next == id {
			if !t.headerFailures.recordFailure() {
				return
			}
			t.lostRound = max(t.lostRound, id.Number)
		}
		t.readHeaders(next, descendants)
	})
}

func findHeader(headers []*round.Header, id round.ID) *round.Header {
	if index := slices.IndexFunc(headers, func(header *round.Header) bool { return header.ID == id }); index >= 0 {
		return headers[index]
	}
	return nil
}

// failureCounter counts the consecutive failures of a read.
type failureCounter int

// recordFailure reports whether the read is given up.
func (c *failureCounter) recordFailure() (isFinal bool) {
	*c = (*c + 1) % maxFailureCount
	return *c == 0
}

// readParts encodes the summary of t.next, if it has one. After a failure, the next commit plans it again.
func (t *indexerTerm) readParts() {
	next := t.next
	contents, remainingCount, hasFailed := make([]summary.Contents, len(next.parts)), len(next.parts), false
	t.isReading = remainingCount > 0
	for index, part := range next.parts {
		onFinished := func(read summary.Contents, isRead bool) {
			contents[index], hasFailed = read, hasFailed || !isRead
			if remainingCount--; remainingCount > 0 {
				return
			}
			if t.isReading = false; hasFailed && !t.partFailures.recordFailure() {
				t.next = nil
			} else {
				next.encoded, t.partFailures = summary.Encode(next.parts, contents), 0
			}
		}
		if part.Level == 0 {
			readNamespaces(t.source, next.headers[index], round.IndexStartBytes, onFinished)
		} else {
			readSummary(t.source, part, onFinished)
		}
	}
}
