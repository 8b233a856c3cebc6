package reader_test

import (
	"crypto/sha256"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// rotateKey revokes the publisher key after base, at all nodes except the first staleCount.
func (n *virtualNetwork) rotateKey(base *round.Header, staleCount int) {
	change := network.Change{NewestRound: base.Number, PublisherKey: identity.GetPublicKey(n.Nodes[0].PrivateKey), HasBase: true, BaseHeader: base.Encode()}
	rotated, err := n.File.SignUpdate(n.RegistryKey, change)
	require.NoError(n.t, err)
	for _, mock := range n.Mocks[staleCount:] {
		mock.Configuration.Store(rotated)
	}
}

func TestSlowMembersStillRevealARevocation(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		n.rotateKey(releaseInFirstTerm(n.Network), 3)
		for _, mock := range n.Mocks[3:] {
			mock.ReplyDelay.Store(int64(3 * time.Second))
		}
		r := n.openReader(3)
		require.NoError(t, r.ConfirmConfiguration(t.Context()))
		require.EqualValues(t, 1, r.GetNetwork().GetConfigurationVersion())
	})
}

func TestRangeTrustsNoCertificateOfARevokedKey(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		first := releaseFragment(n.Network, round.ID{}, []byte("some"), 4)
		n.StoreCertificate(releaseFragment(n.Network, first.ID, []byte("fake"), 0))
		n.rotateKey(first, 3)
		for _, mock := range n.Mocks[3:] {
			mock.ReplyDelay.Store(int64(100 * time.Millisecond))
		}
		for _, mock := range n.Mocks {
			for hash, encoded := range mock.Certificates.Range {
				n.Mocks[0].Certificates.Store(hash, encoded)
			}
		}
		reference := round.Reference{Round: first.ID, Length: 8, Digest: sha256.Sum256([]byte("somedata"))}
		require.ErrorIs(t, n.openReader(3).FetchRange(t.Context(), reference, 4, 4, io.Discard), reader.ErrUnavailable)
	})
}

func TestHintedMembersRevealARevocationWithoutTheDirectory(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		n.rotateKey(releaseInFirstTerm(n.Network), 3)
		for _, mock := range n.Mocks {
			mock.SetFault(readertest.FaultNoRegistry)
		}
		r := n.openReader(3)
		require.NoError(t, r.RequireConfiguration(t.Context()))
		require.EqualValues(t, 1, r.GetNetwork().GetConfigurationVersion())
	})
}
