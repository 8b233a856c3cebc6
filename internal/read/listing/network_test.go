package listing_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// network is a listing.Source in memory, with a lister of the namespace "own".
type network struct {
	t    *testing.T
	key  ed25519.PrivateKey
	term round.Term
	tip  *round.Header
	// firstRound, if not zero, is where the entries of the next rounds start. They have
	// length bytes, and those rounds have fragments.
	firstRound round.ID
	length     int64
	fragments  []round.Fragment
	// earlierEntries precede the other entries of the next rounds, in the namespace "own".
	earlierEntries []round.Reference

	committed   checkpoint.Contents
	headers     map[round.Number][]*round.Header
	indexes     map[round.ID][]byte
	isCertified map[round.ID]bool
	// isHidden holds the headers that are left out of pages.
	isHidden    map[round.ID]bool
	oldestRound round.Number
	isCutOff    bool
	// expiredIndexRound has a header, but the read of its index proves that it has expired.
	expiredIndexRound round.Number

	certificateRequestCount       int
	confirmationCount             int
	lister                        listing.Lister
	listedRounds, reportedSkipped []round.Number
}

func newNetwork(t *testing.T) *network {
	n := &network{
		t: t, key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), tip: &round.Header{},
		committed: checkpoint.Contents{FirstRound: 1, FirstSealedRound: 1}, headers: map[round.Number][]*round.Header{},
		indexes: map[round.ID][]byte{}, isCertified: map[round.ID]bool{}, isHidden: map[round.ID]bool{},
	}
	n.resetLister(0)
	return n
}

func (n *network) resetLister(first round.Number) {
	n.listedRounds, n.reportedSkipped = nil, nil
	n.lister = listing.Lister{
		Source: n, Namespace: "own", NextRound: first,
		OnSkipped: func(number round.Number) { n.reportedSkipped = append(n.reportedSkipped, number) },
		OnRound: func(header *round.Header, references []round.Reference) error {
			for _, reference := range references {
				require.True(n.t, n.isCertified[reference.Round])
				n.listedRounds = append(n.listedRounds, header.Number)
			}
			return nil
		},
	}
}

// releaseRound adds a round with one entry for each of namespaces.
func (n *network) releaseRound(isCommitted bool, namespaces ...string) *round.Header {
	reference := round.Reference{Round: n.firstRound, Length: n.length}
	if n.firstRound.Number == 0 {
		reference.Round.Number = n.tip.Number + 1
	}
	var index []byte
	for _, earlier := range n.earlierEntries {
		index = round.IndexEntry{Namespace: "own", Reference: earlier}.AppendEncoding(index)
	}
	for _, namespace := range namespaces {
		index = round.IndexEntry{Namespace: namespace, Reference: reference}.AppendEncoding(index)
	}
	fields := round.HeaderFields{Parent: n.tip.ID, Term: n.term, DataBytes: 100, IndexBytes: len(index)}
	fields.Fragments, fields.Commitments = n.fragments, [][]byte{{1}}
	header, err := fields.Sign(n.key)
	require.NoError(n.t, err)
	n.tip, n.headers[header.Number], n.indexes[header.ID] = header, append(n.headers[header.Number], header), index
	if isCommitted {
		n.commitRound(header)
	}
	return header
}

// commitRound gives up the rounds between the last committed one and header.
func (n *network) commitRound(header *round.Header) {
	n.committed = n.committed.AddRound(header.ID)
	n.committed.Term, n.isCertified[header.ID] = n.term, true
}

// discardRoundsAfter applies a configuration update with base as its base round.
func (n *network) discardRoundsAfter(base *round.Header) {
	n.term.Configuration++
	n.tip, n.committed = base, n.committed.Truncate(base.ID)
	n.committed.Term = n.term
}

func (n *network) requireListed(expected ...round.Number) {
	n.t.Helper()
	require.NoError(n.t, n.lister.ListRounds(n.t.Context()))
	require.Equal(n.t, expected, n.listedRounds)
}

func (n *network) ReadCheckpoint(context.Context) (*checkpoint.Checkpoint, error) {
	return &checkpoint.Checkpoint{Contents: n.committed}, nil
}

func (n *network) PollCheckpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	return n.ReadCheckpoint(ctx)
}

func (n *network) ConfirmAbsence(_ context.Context, read func() error) error {
	err := read()
	if errors.Is(err, reader.ErrUnavailable) && !n.isCutOff {
		n.confirmationCount++
		return errors.Join(err, reader.ErrAbsent)
	}
	return err
}

func (*network) FindFloor(_ context.Context, committed *checkpoint.Checkpoint) (round.Number, error) {
	return committed.GetFloor(), nil
}

func (n *network) SearchHeaders(
	_ context.Context, first round.Number, count int, isMatch func(*round.Header) bool,
) (headers []*round.Header, _ error) {
	for number := max(first, n.oldestRound); number < first+uint64(count); number++ {
		headers = append(headers, n.headers[number]...)
	}
	firstAnswer := slices.DeleteFunc(slices.Clone(headers), func(header *round.Header) bool { return count > 1 && n.isHidden[header.ID] })
	switch {
	case slices.ContainsFunc(firstAnswer, isMatch):
		return firstAnswer, nil
	case slices.ContainsFunc(headers, isMatch):
		return headers, nil
	case first < n.oldestRound:
		return nil, reader.ErrExpired
	default:
		return nil, reader.ErrUnavailable
	}
}

func (n *network) ReadPayload(_ context.Context, header *round.Header, extent round.Extent) ([]byte, error) {
	if header.Number == n.expiredIndexRound {
		return nil, reader.ErrExpired
	}
	if index := n.indexes[header.ID]; index != nil && !n.isCutOff {
		return index[extent.Offset-header.DataBytes:][:extent.Length], nil
	}
	return nil, reader.ErrUnavailable
}

func (n *network) ReadCertificate(_ context.Context, header *round.Header) (*certificate.Certificate, error) {
	n.certificateRequestCount++
	if !n.isCertified[header.ID] {
		return nil, certificate.ErrNotCertified
	}
	return &certificate.Certificate{Header: header}, nil
}

func (*network) PollColumns(_ context.Context, numbers []round.Number) ([]round.ColumnSet, error) {
	return make([]round.ColumnSet, len(numbers)), nil
}

func (*network) GetTime() time.Time { return time.Now() }

func (*network) StartTask(task func()) (wait func()) {
	task()
	return func() {}
}

func (n *network) ConfirmCheckpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	return n.ReadCheckpoint(ctx)
}
