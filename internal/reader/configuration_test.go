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

// signBranch returns n.File with updateCount updates that conflict with those of another nonce.
func (n *virtualNetwork) signBranch(nonce string, updateCount int) *network.File {
	file := n.File
	for range updateCount {
		var err error
		file, err = file.SignUpdate(n.RegistryKey, network.Change{LaunchNonce: nonce})
		require.NoError(n.t, err)
	}
	return file
}

// setBranches gives first to the first firstCount nodes, and second to the others, which reply later.
func (n *virtualNetwork) setBranches(first, second *network.File, firstCount int) {
	for index, mock := range n.Mocks {
		mock.Configuration.Store(first)
		if index >= firstCount {
			mock.Configuration.Store(second)
			mock.ReplyDelay.Store(int64(100 * time.Millisecond))
		}
	}
}

func TestUpdatesThatConflictWithMostNodesAreNotConfirmed(t *testing.T) {
	for updateCount := 1; updateCount <= 3; updateCount++ {
		runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
			lost, err := n.signBranch("lost", 1).SignUpdate(n.RegistryKey, network.Change{HasBase: true})
			require.NoError(t, err)
			n.setBranches(lost, n.signBranch("launched", updateCount), 3)
			r := n.openReader(3)
			require.ErrorIs(t, r.RequireConfiguration(t.Context()), network.ErrConflictingUpdate)
			for range 2 {
				require.ErrorIs(t, r.ConfirmConfiguration(t.Context()), network.ErrConflictingUpdate)
			}
		})
	}
}

func TestFastMinorityWithConflictingUpdatesFailsNoClient(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		launched := n.signBranch("launched", 1)
		n.setBranches(launched, launched, 0)
		r := n.openReader(3)
		require.NoError(t, r.ConfirmConfiguration(t.Context()))
		n.setBranches(n.signBranch("lost", 2), launched, 7)
		time.Sleep(2 * time.Minute)
		require.NoError(t, r.ConfirmConfiguration(t.Context()))
		require.Equal(t, launched.GetConfigurationHash(), r.GetNetwork().GetConfigurationHash())
	})
}

func TestConflictThatHidesNoRoundFailsNoClient(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		n.setBranches(n.signBranch("lost", 1), n.signBranch("launched", 1), 3)
		require.NoError(t, n.openReader(3).ConfirmConfiguration(t.Context()))
	})
}
