package listing_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/indexing"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// publishedEntry is a submission, with the round in which it ends.
type publishedEntry struct {
	round.IndexEntry
	lastRound round.Number
}

// indexedNetwork is a listing.CatalogSource whose publisher runs the product's builder, and whose voter its check. Its tasks are concurrent.
type indexedNetwork struct {
	*network
	random  *rand.Rand
	builder *indexing.Builder
	// checked is the last span that a voter has found valid.
	checked checkpoint.Span
	// undecided holds the released rounds that no checkpoint covers.
	undecided []*round.Header
	entries   map[round.ID][]publishedEntry
	// published holds the entries that count, in order.
	published []publishedEntry
	// indexerFailureRate is the probability that a read of the indexer fails. pendingReads have not finished yet.
	indexerFailureRate float64
	pendingReads       []func()
	// editEntry, if not nil, may change each new entry, and reports whether a list has it.
	editEntry func(*round.IndexEntry) (isListed bool)

	// mutex guards the reads of network, payloads and readBytes.
	mutex     sync.Mutex
	payloads  map[round.ID][]byte
	readBytes int
}

func newIndexedNetwork(t *testing.T, seed uint64) *indexedNetwork {
	n := &indexedNetwork{
		network: newNetwork(t), random: rand.New(rand.NewPCG(seed, 0)),
		entries: map[round.ID][]publishedEntry{}, payloads: map[round.ID][]byte{},
	}
	n.startTerm()
	return n
}

// startTerm gives up the undecided rounds, and continues with a publisher that has no state.
func (n *indexedNetwork) startTerm() {
	n.term.Counter++
	n.committed.Term, n.undecided, n.checked, n.pendingReads = n.term, nil, checkpoint.Span{}, nil
	n.builder = indexing.NewBuilder(indexerSource{n}, &checkpoint.Checkpoint{Contents: n.committed})
}

// releaseEntries releases a round with one entry for each of namespaces.
func (n *indexedNetwork) releaseEntries(namespaces ...string) *round.Header {
	summary, number := n.builder.GetSummary(), n.tip.Number+1
	entries := make([]round.IndexEntry, len(namespaces))
	var listed []round.IndexEntry
	for index, namespace := range namespaces {
		entries[index] = round.IndexEntry{Namespace: namespace, Reference: round.Reference{Round: round.ID{Number: number}, Offset: len(summary) + index, Length: 1}}
		if n.editEntry == nil || n.editEntry(&entries[index]) {
			listed = append(listed, entries[index])
		}
	}
	payload := append(slices.Clone(summary), make([]byte, len(entries))...)
	fields := round.HeaderFields{Parent: n.tip.ID, Term: n.term, DataBytes: len(payload)}
	if len(entries) > 0 {
		payload = append(payload, round.EncodeIndex(number, entries, 0)...)
	}
	fields.IndexBytes, fields.Commitments = len(payload)-fields.DataBytes, slices.Repeat([][]byte{{1}}, round.CountRows(len(payload)))
	header, err := fields.Sign(n.key)
	require.NoError(n.t, err)
	for _, entry := range listed {
		if entry.Reference.Round.Number == number {
			entry.Reference.Round = header.ID
		}
		n.entries[header.ID] = append(n.entries[header.ID], publishedEntry{entry, number})
	}
	n.builder.MarkSigned(header.ID, summary)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.tip, n.headers[number], n.payloads[header.ID], n.undecided = header, append(n.headers[number], header), payload, append(n.undecided, header)
	return header
}

// commitRounds counts the undecided rounds, and raises the floor to floor. A voter checks the result.
func (n *indexedNetwork) commitRounds(floor round.Number) {
	n.mutex.Lock()
	next := n.committed
	for _, header := range n.undecided {
		next, n.isCertified[header.ID], n.published = next.AddRound(header.ID), true, append(n.published, n.entries[header.ID]...)
	}
	next.Retention.Floor, n.undecided = max(next.Retention.Floor, floor), nil
	next, n.oldestRound = next.PruneGaps(), next.Retention.Floor
	n.mutex.Unlock()
	if span, ok := n.builder.GetCandidate(); ok && span == n.checked {
		next.Index = next.Index.AddSpan(span)
	}
	next.Index = next.Index.DropBefore(next.Retention.Floor)
	require.True(n.t, next.Extends(round.Parameters{}, n.committed))
	decoded, err := checkpoint.DecodeContents(next.EncodeContents())
	require.NoError(n.t, err)
	n.committed = decoded
	n.builder.ApplyCheckpoint(&checkpoint.Checkpoint{Contents: decoded})
	if span, ok := n.builder.GetCandidate(); ok {
		indexing.CheckSpan(indexerSource{n}, decoded, span, func(isValid bool) {
			if isValid {
				n.checked = span
			}
		})
	}
}

// finishReads completes the indexer's reads, and those that follow from them.
func (n *indexedNetwork) finishReads() {
	for len(n.pendingReads) > 0 {
		finish := n.pendingReads[0]
		n.pendingReads = n.pendingReads[1:]
		finish()
	}
}

// commitEntries is one round without faults.
func (n *indexedNetwork) commitEntries(namespaces ...string) *round.Header {
	header := n.releaseEntries(namespaces...)
	n.commitRounds(1)
	n.finishReads()
	return header
}

// listPublished returns what a list must give. isListed, if not nil, selects among the rounds.
func (n *indexedNetwork) listPublished(namespace string, first round.Number, isListed func(round.Number) bool) (references []round.Reference) {
	for _, entry := range n.published {
		if entry.Namespace == namespace && entry.lastRound >= first && (isListed == nil || isListed(entry.lastRound)) {
			references = append(references, entry.Reference)
		}
	}
	return references
}

func (n *indexedNetwork) newLister(namespace string, first round.Number, listed *[]round.Reference) *listing.Lister {
	return &listing.Lister{
		Source: n, Namespace: namespace, NextRound: first, OnSkipped: func(round.Number) {},
		OnRound: func(_ *round.Header, references []round.Reference) error {
			*listed = append(*listed, references...)
			return nil
		},
	}
}

// requireList compares a list with what was published, and returns the bytes of the headers and cells that it read.
func (n *indexedNetwork) requireList(namespace string, first round.Number) (readBytes int) {
	n.t.Helper()
	var listed []round.Reference
	before := n.getReadBytes()
	require.NoError(n.t, n.newLister(namespace, first, &listed).ListRounds(n.t.Context()))
	require.Equal(n.t, n.listPublished(namespace, max(first, n.oldestRound), nil), listed, "namespace %s from round %d", namespace, first)
	return n.getReadBytes() - before
}

func (n *indexedNetwork) getReadBytes() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.readBytes
}

// loseRound deletes the payload of a round, and its header if isHeaderLost is set.
func (n *indexedNetwork) loseRound(id round.ID, isHeaderLost bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if delete(n.payloads, id); isHeaderLost {
		n.headers[id.Number] = slices.DeleteFunc(n.headers[id.Number], func(header *round.Header) bool { return header.ID == id })
	}
}

func (*indexedNetwork) ConfirmConfiguration(context.Context) error { return nil }

func (*indexedNetwork) StartTask(task func()) (wait func()) {
	var running sync.WaitGroup
	running.Go(task)
	return running.Wait
}

func (*indexedNetwork) ConfirmAbsence(_ context.Context, read func() error) error {
	err := read()
	if errors.Is(err, reader.ErrUnavailable) {
		return errors.Join(err, reader.ErrAbsent)
	}
	return err
}

func (n *indexedNetwork) SearchHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool) ([]*round.Header, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	headers, err := n.network.SearchHeaders(ctx, first, count, isMatch)
	for _, header := range headers {
		n.readBytes += len(header.Encode())
	}
	return headers, err
}

func (n *indexedNetwork) ReadCertificate(ctx context.Context, header *round.Header) (*certificate.Certificate, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.network.ReadCertificate(ctx, header)
}

func (n *indexedNetwork) ReadPayload(_ context.Context, header *round.Header, extent round.Extent) ([]byte, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	payload, isStored := n.payloads[header.ID]
	switch {
	case header.Number < n.oldestRound:
		return nil, reader.ErrExpired
	case !isStored:
		return nil, reader.ErrUnavailable
	}
	n.readBytes += ((extent.End()-1)/round.CellPayloadBytes - extent.Offset/round.CellPayloadBytes + 1) * round.CellBytes
	return payload[extent.Offset:extent.End()], nil
}

// indexerSource is the indexing.Source of the publisher.
type indexerSource struct{ *indexedNetwork }

func (s indexerSource) ReadHeaders(id round.ID, first round.Number, onFinished func([]*round.Header)) {
	s.pendingReads = append(s.pendingReads, func() {
		first = max(first, id.Number-min(id.Number, 63))
		headers, _ := s.SearchHeaders(s.t.Context(), first, int(id.Number-first+1), func(header *round.Header) bool { return header.ID == id })
		if s.random.Float64() < s.indexerFailureRate {
			headers = nil
		}
		onFinished(headers)
	})
}

func (s indexerSource) ReadPayload(header *round.Header, extent round.Extent, onFinished func([]byte, error)) {
	s.pendingReads = append(s.pendingReads, func() {
		if s.random.Float64() < s.indexerFailureRate {
			onFinished(nil, reader.ErrUnavailable)
		} else {
			onFinished(s.indexedNetwork.ReadPayload(s.t.Context(), header, extent))
		}
	})
}
