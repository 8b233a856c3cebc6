package indexing_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/summary"
	"github.com/cobalt-relay/colonnade/internal/protocol/indexing"
)

// memoryChain is an indexing.Source whose rounds are committed at once.
type memoryChain struct {
	t         *testing.T
	committed checkpoint.Contents
	headers   []*round.Header
	payloads  map[round.ID][]byte
}

// addRound returns the span of a new round with data, and with an entry of each of namespaces.
func (c *memoryChain) addRound(data []byte, namespaces ...string) checkpoint.Span {
	number, fields := c.committed.Round.Number+1, round.HeaderFields{Parent: c.committed.Round, DataBytes: len(data), Commitments: [][]byte{{1}}}
	var entries []round.IndexEntry
	for _, namespace := range namespaces {
		entries = append(entries, round.IndexEntry{Namespace: namespace, Reference: round.Reference{Round: round.ID{Number: number}, Length: 1}})
	}
	if len(entries) > 0 {
		data = slices.Concat(data, round.EncodeIndex(number, entries, 0))
	}
	fields.IndexBytes = len(data) - fields.DataBytes
	header, err := fields.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(c.t, err)
	c.committed, c.headers, c.payloads[header.ID] = c.committed.AddRound(header.ID), append(c.headers, header), data
	return checkpoint.Span{First: number, Last: number, Round: header.ID}
}

// addSummary publishes the summary of parts, and returns its span.
func (c *memoryChain) addSummary(first, last round.Number, parts []checkpoint.Span, contents ...summary.Contents) checkpoint.Span {
	encoded := summary.Encode(parts, contents)
	return checkpoint.Span{First: first, Last: last, Level: parts[0].Level + 1, Round: c.addRound(encoded).Round, SummaryBytes: len(encoded)}
}

func (c *memoryChain) isValid(span checkpoint.Span) (result bool) {
	indexing.CheckSpan(c, c.committed, span, func(isValid bool) { result = isValid })
	return result
}

func (c *memoryChain) ReadHeaders(_ round.ID, _ round.Number, onFinished func([]*round.Header)) {
	onFinished(c.headers)
}

func (c *memoryChain) ReadPayload(header *round.Header, extent round.Extent, onFinished func([]byte, error)) {
	if payload, isStored := c.payloads[header.ID]; isStored {
		onFinished(payload[extent.Offset:extent.End()], nil)
	} else {
		onFinished(nil, errors.New("lost"))
	}
}

func listContents(namespaces ...string) (contents summary.Contents) {
	for _, namespace := range namespaces {
		contents.Tags = append(contents.Tags, summary.ComputeTag(namespace))
	}
	return contents
}

func TestSpanIsValidOnlyIfItOmitsNothing(t *testing.T) {
	c := &memoryChain{t: t, committed: checkpoint.Contents{FirstRound: 1}, payloads: map[round.ID][]byte{}}
	a, b, both, unknown := listContents("a"), listContents("b"), listContents("a", "b"), summary.Contents{IsUnknown: true}
	rounds := []checkpoint.Span{c.addRound(nil, "a"), c.addRound(nil, "a", "b"), c.addRound(nil, "b")}
	empty := c.addRound(nil)
	forged := slices.Clone(rounds)
	forged[1].Round.Hash[0]++
	leaves := []checkpoint.Span{c.addSummary(1, 1, rounds[:1], a), c.addSummary(2, 2, rounds[1:2], unknown), c.addSummary(3, 4, rounds[2:], b)}
	offChain := leaves[0]
	offChain.Round.Hash[0]++
	c.committed.Index = leaves
	replaced := slices.Concat(leaves[:2], []checkpoint.Span{c.addSummary(3, 4, rounds[2:], a)})
	for name, test := range map[string]struct {
		span    checkpoint.Span
		isValid bool
	}{
		"exact":                   {c.addSummary(1, 4, rounds, a, both, b), true},
		"further namespaces":      {c.addSummary(1, 4, rounds, both, unknown, both), true},
		"omitted namespace":       {c.addSummary(1, 4, rounds, a, a, b), false},
		"omitted first round":     {c.addSummary(1, 4, rounds[1:], both, b), false},
		"omitted last round":      {c.addSummary(1, 4, rounds[:2], a, both), false},
		"round of another branch": {c.addSummary(1, 4, forged, a, unknown, b), false},
		"summary off the chain":   {offChain, false},
		"round as a root":         {rounds[0], false},
		"empty":                   {checkpoint.Span{First: 4, Last: 4, Level: 1, Round: empty.Round}, true},
		"falsely empty":           {checkpoint.Span{First: 3, Last: 4, Level: 1, Round: empty.Round}, false},
		"merge":                   {c.addSummary(1, 4, leaves, a, unknown, b), true},
		"merge omits a namespace": {c.addSummary(1, 4, leaves, a, unknown, a), false},
		"merge drops the unknown": {c.addSummary(1, 4, leaves, a, both, b), false},
		"merge omits a root":      {c.addSummary(1, 4, leaves[:2], a, unknown), false},
		"merge replaces a root":   {c.addSummary(1, 4, replaced, a, unknown, unknown), false},
		"merge beyond the roots":  {c.addSummary(1, 5, leaves, a, unknown, b), false},
		"merge is falsely empty":  {checkpoint.Span{First: 1, Last: 4, Level: 2, Round: empty.Round}, false},
	} {
		require.Equal(t, test.isValid, c.isValid(test.span), name)
	}

	c.committed.Index = checkpoint.Index{leaves[0], leaves[2]}
	require.False(t, c.isValid(c.addSummary(1, 4, c.committed.Index, a, b)), "no root covers round 2")
	exact := c.addSummary(1, 4, rounds, a, both, b)
	delete(c.payloads, rounds[0].Round)
	require.False(t, c.isValid(exact), "round 1 is unreadable")
	require.True(t, c.isValid(c.addSummary(1, 4, rounds, unknown, both, b)))
	c.committed.Retention.Floor = 2
	require.True(t, c.isValid(exact), "round 1 has expired")
}
