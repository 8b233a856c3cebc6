package reader_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestFetchRangeAtEveryBoundary(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const largeRoundBytes = 60 * rowBytes
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256", MaxRows: 60}, 128, 128)
		n.Mocks[0].SetFault(readertest.FaultWrongColumn)
		reference, data := publishRandom(n, 77, largeRoundBytes+3*rowBytes)
		r := openReader(t, n, 0)
		for _, withheld := range []round.ColumnSet{{}, round.NewColumnSet(0, 63)} {
			n.Withhold(withheld)
			for _, part := range [][2]int{
				{0, 0}, {0, 1}, {len(data), 0}, {len(data) - 1, 1}, {largeRoundBytes - 78, 2}, {rowBytes - 77, rowBytes},
				{5000, 30 * rowBytes}, {1, len(data) - 1},
			} {
				var output bytes.Buffer
				require.NoError(t, r.FetchRange(t.Context(), reference, int64(part[0]), int64(part[1]), &output))
				require.True(t, bytes.Equal(data[part[0]:][:part[1]], output.Bytes()), "range %v differs", part)
			}
		}
		for _, part := range [][2]int64{{-1, 1}, {0, -1}, {1, reference.Length}, {math.MaxInt64, math.MaxInt64}} {
			require.ErrorIs(t, r.FetchRange(t.Context(), reference, part[0], part[1], io.Discard), reader.ErrInvalidRange)
		}
	})
}

// releaseFragment adds a round of the first term with a part of the submission that starts round 1.
func releaseFragment(n *readertest.Network, parent round.ID, data []byte, remainingBytes int) *round.Header {
	fragment := round.Fragment{FirstRound: 1, Extent: round.Extent{Length: len(data)}, RemainingBytes: int64(remainingBytes)}
	return n.ReleaseFields(round.HeaderFields{Parent: parent, Term: n.GetFirstTerm(), DataBytes: len(data), Fragments: []round.Fragment{fragment}}, data)
}

// publishZeros publishes an entry of five full rounds.
func publishZeros(n *readertest.Network) round.Reference {
	const roundBytes = maxRows * rowBytes
	reference := round.Reference{Length: 5 * roundBytes, Digest: sha256.Sum256(make([]byte, 5*roundBytes))}
	for remainingCount := 4; remainingCount >= 0; remainingCount-- {
		header := releaseFragment(n, n.GetNewestRound(), make([]byte, roundBytes), remainingCount*roundBytes)
		reference.Round = cmp.Or(reference.Round, header.ID)
	}
	return reference
}

func TestOnlyTheFirstRangeOfAnEntryReadsMoreThanItsCells(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128)
		reference, r := publishZeros(n), openReader(t, n, 0)
		require.NoError(t, r.FetchRange(t.Context(), reference, 0, 0, io.Discard))
		require.Less(t, n.ServedBytes.Load(), int64(rowBytes))
		require.NoError(t, r.FetchRange(t.Context(), reference, 0, 1, io.Discard))
		require.Greater(t, n.ServedBytes.Swap(0), reference.Length)
		require.NoError(t, r.FetchRange(t.Context(), reference, 4*maxRows*rowBytes+10, 1000, io.Discard))
		require.Less(t, n.ServedBytes.Load(), int64(2*rowBytes))
	})
}

// The link needs over 5 s for the entry's only part.
func TestRangeContinuesTheDigestCheckOfACanceledOne(t *testing.T) {
	runSynctest(t, func(t *testing.T) {
		n := startInterruptedNetwork(t)
		reference, _ := publishRandom(n.Network, 0, maxRows*rowBytes)
		r := n.openReader(1)
		fetchRange := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			return r.FetchRange(ctx, reference, 0, 1, io.Discard)
		}
		err := fetchRange()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		for attemptCount := 0; attemptCount < 12 && err != nil; attemptCount++ {
			time.Sleep(time.Second)
			err = fetchRange()
		}
		require.NoError(t, err)
	})
}

func TestRangeIgnoresAnUncertifiedSecondHeader(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		first := releaseFragment(n.Network, round.ID{}, []byte("some"), 4)
		forged, genuine := releaseFragment(n.Network, first.ID, []byte("fake"), 0), releaseFragment(n.Network, first.ID, []byte("data"), 0)
		n.StoreCertificate(genuine)
		n.hideRound(genuine, 0)
		n.hideRound(forged, 1, 2)
		reference := round.Reference{Round: first.ID, Length: 8, Digest: sha256.Sum256([]byte("somedata"))}
		var output bytes.Buffer
		require.NoError(t, n.openReader(1).FetchRange(t.Context(), reference, 4, 4, &output))
		require.Equal(t, "data", output.String())

		n.hideRound(genuine, 1, 2)
		require.ErrorIs(t, n.openReader(1).FetchRange(t.Context(), reference, 4, 4, &output), reader.ErrUnavailable)
		require.Equal(t, "data", output.String())
	})
}
