package reader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/round"
)

func releaseInFirstTerm(n *readertest.Network) *round.Header {
	return n.ReleaseInTerm(n.GetNewestRound(), n.GetFirstTerm())
}

func TestCertificateIsFoundAtOneOfManyHolders(t *testing.T) {
	n := startNetwork(t, slices.Repeat([]int{127}, 32)...)
	r := openReader(t, n, 0)
	for range 12 {
		header := releaseInFirstTerm(n)
		n.StoreCertificate(header)
		_, err := r.ReadCertificate(t.Context(), header)
		require.NoError(t, err)
	}
}

func TestNotCertifiedNeedsTheAnswersOfHalfOfTheHolders(t *testing.T) {
	n := startNetwork(t, 8, 8, 8)
	header := releaseInFirstTerm(n)
	_, err := openReader(t, n, 0).ReadCertificate(t.Context(), header)
	require.ErrorIs(t, err, certificate.ErrNotCertified)

	n.Mocks[0].Stop()
	n.Mocks[1].Stop()
	_, err = openReader(t, n, 6*time.Second).ReadCertificate(t.Context(), header)
	require.NotErrorIs(t, err, certificate.ErrNotCertified)
	require.ErrorIs(t, err, reader.ErrUnavailable)
}
