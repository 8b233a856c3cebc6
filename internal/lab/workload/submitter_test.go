package workload

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing/publishingtest"
)

func TestSubmitterRetriesAndRealignsAfterABacklog(t *testing.T) {
	plan := &scenario.Plan{}
	for number := range uint64(5) {
		plan.Rounds = append(plan.Rounds, scenario.Round{Number: number + 1, RowCount: 2})
	}
	submitter, capacity := NewSubmitter(plan, 0), publishing.GetRoundCapacity(2, GetNamespace(plan, 1))
	first := submitter.StartTerm(0)
	require.Equal(t, []history.Submission{{Number: 1, ByteCount: capacity}}, first)

	second := submitter.ObserveRelease(&history.Release{Round: 1, DataBytes: capacity - 1000})
	require.Equal(t, []history.Submission{{Number: 2, ByteCount: capacity - 1000 - publishing.GetEntryBytes(GetNamespace(plan, 1)) - publishing.ContinuationBytes}}, second)
	require.Equal(t, []history.Submission{{Number: 3, ByteCount: capacity}}, submitter.ObserveRelease(&history.Release{Round: 2, DataBytes: 1000 + second[0].ByteCount}))

	for number, outcome := range map[uint64]string{1: history.OutcomeOK, 2: history.OutcomeOK, 3: history.OutcomeUnreachable} {
		submitter.ObserveReply(history.Submission{Number: number, ByteCount: capacity, Request: history.Request{Outcome: outcome}})
	}
	require.Equal(t, []history.Submission{{Number: 3, ByteCount: capacity}}, submitter.StartTerm(3), "the retry fills round 4")
	require.Len(t, submitter.ObserveRelease(&history.Release{Round: 4, DataBytes: capacity}), 1)
	require.Empty(t, submitter.ObserveRelease(&history.Release{Round: 5, DataBytes: capacity}))
}

func TestFewNamespacesGetMostSubmissions(t *testing.T) {
	counts := map[string]int{}
	for number := range uint64(1000) {
		counts[GetNamespace(&scenario.Plan{NamespaceCount: 8}, number)]++
	}
	require.Len(t, counts, 8)
	require.InDelta(t, 650, counts["busy-1"], 50)
}

func TestLayoutReproducesAPayloadOfSeveralSubmissions(t *testing.T) {
	run, memory := history.Run{Seed: 3}, publishingtest.NewSpool()
	for number := range uint64(2) {
		memory.AddContent("any", history.GenerateSubmission(run.Seed, 7+number, 200_000), sha256.Sum256([]byte(getKey(7+number, 200_000))))
	}
	spool, data := NewObservedSpool(memory.Open()), make([]byte, 150_001)
	// The first read is of a discarded draft, and the others are out of order.
	require.NoError(t, errors.Join(spool.Read(1, 9, make([]byte, 500)), spool.Read(1, 100_000, data[100_001:]), spool.Read(0, 199_999, data[:1]), spool.Read(1, 0, data[1:100_001])))
	source, err := NewSource(Settings{Scheme: "sha256"})
	require.NoError(t, err)
	rows, err := source.EncodePayload(slices.Concat(data, []byte("index")))
	require.NoError(t, err)

	layout := spool.FindLayout(&round.Header{DataBytes: len(data), IndexBytes: 5}, rows)
	require.Equal(t, Layout{Parts: []history.Part{{Submission: 7, Position: 199_999, Length: 1}, {Submission: 8, Length: 150_000}}, Index: []byte("index")}, layout)
	require.Equal(t, data, run.GenerateData(&history.Release{Term: round.Term{Counter: 1}, Parts: layout.Parts}))
}

func TestRoundReferenceDoesNotContradictAFragment(t *testing.T) {
	header, err := round.HeaderFields{
		Term: round.Term{Counter: 1}, DataBytes: 1000, Commitments: [][]byte{{1}},
		Fragments: []round.Fragment{{FirstRound: 1, Extent: round.Extent{Length: 1000}, RemainingBytes: 5}},
	}.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	tracker := ReleaseTracker{Plan: &scenario.Plan{}}
	tracker.AddHeader(header, Layout{Parts: []history.Part{{Submission: 1, Length: 1000}}}, 1)
	extent, err := GetRoundReference(&history.Run{}, tracker.TakeReleased(header.Hash, 2)).Locate(header, 0)
	require.NoError(t, err)
	require.Equal(t, round.Extent{Offset: 1, Length: 999}, extent)
}
