package reader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func releaseInFirstTerm(n *readertest.Network) *round.Header {
	return n.ReleaseInTerm(n.GetNewestRound(), n.GetFirstTerm())
}

func TestCertificateIsFoundAtOneOfManyHolders(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, slices.Repeat([]int{127}, 32)...)
		r := openReader(t, n, 0)
		for range 12 {
			header := releaseInFirstTerm(n)
			n.StoreCertificate(header)
			_, err := r.ReadCertificate(t.Context(), header)
			require.NoError(t, err)
		}
	})
}

func TestNotCertifiedNeedsTheAnswersOfAllSources(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 8, 8, 8)
		header := releaseInFirstTerm(n)
		_, err := openReader(t, n, 0).ReadCertificate(t.Context(), header)
		require.ErrorIs(t, err, certificate.ErrNotCertified)

		n.Mocks[0].Stop()
		n.Mocks[1].Stop()
		_, err = openReader(t, n, 6*time.Second).ReadCertificate(t.Context(), header)
		require.NotErrorIs(t, err, certificate.ErrNotCertified)
		require.ErrorIs(t, err, reader.ErrUnavailable)
	})
}

// The first mock has the only copy, and its replies take longer than the first request's timeout of 4 s.
func TestCertificateOfASlowHolderIsRead(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		header := releaseInFirstTerm(n.Network)
		n.StoreCertificate(header)
		n.Mocks[0].ReplyLatency.Store(int64(5 * time.Second))
		_, err := n.openReader(16).ReadCertificate(t.Context(), header)
		require.NoError(t, err)
	})
}

func TestCertificateOfASilentHolderIsUnavailable(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		header := releaseInFirstTerm(n.Network)
		n.StoreCertificate(header)
		n.Mocks[0].SetFault(readertest.FaultSilent)
		_, err := n.openReader(16).ReadCertificate(t.Context(), header)
		require.NotErrorIs(t, err, certificate.ErrNotCertified)
		require.ErrorIs(t, err, reader.ErrUnavailable)
	})
}

func TestCertificateThatAHolderStillBackfillsIsUnavailable(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		header := releaseInFirstTerm(n.Network)
		n.Mocks[0].IsAwaitingCertificates.Store(true)
		_, err := n.openReader(16).ReadCertificate(t.Context(), header)
		require.NotErrorIs(t, err, certificate.ErrNotCertified)
		require.ErrorIs(t, err, reader.ErrUnavailable)
	})
}

func TestLostCertificateOfACommittedRoundIsUnavailable(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		header := releaseInFirstTerm(n.Network)
		for _, mock := range n.Mocks {
			mock.Proof.Store(n.SignProof(header.ID))
		}
		_, err := n.openReader(16).ReadCertificate(t.Context(), header)
		require.NotErrorIs(t, err, certificate.ErrNotCertified)
		require.ErrorIs(t, err, reader.ErrUnavailable)
	})
}
