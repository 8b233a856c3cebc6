package reader_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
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

// lostVersion is that of an update which a restore has lost, and launchVersion that of the launch after it.
const lostVersion, launchVersion = round.MinClockVersion, round.MinClockVersion + 100

// signBranch returns file with one more update for each of changes, from firstVersion on.
func (n *virtualNetwork) signBranch(file *network.File, firstVersion uint64, changes ...network.Change) *network.File {
	for index, change := range changes {
		var err error
		file, err = file.SignUpdateAt(n.RegistryKey, firstVersion+uint64(index), change)
		require.NoError(n.t, err)
	}
	return file
}

func (n *virtualNetwork) signLaunch() *network.File {
	return n.signBranch(n.File, launchVersion, network.Change{LaunchNonce: "launch"})
}

func newOtherKey() ed25519.PublicKey {
	return identity.GetPublicKey(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{77}, ed25519.SeedSize)))
}

func (n *virtualNetwork) signLostRotation() *network.File {
	return n.signBranch(n.File, lostVersion, network.Change{IsSuspended: true}, network.Change{PublisherKey: newOtherKey(), HasBase: true})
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

func TestClientKeepsARegistryKeyRotationThatMostNodesLack(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		rotated := n.signBranch(n.File, lostVersion, network.Change{RegistryKey: newOtherKey()})
		n.setBranches(rotated, n.signLaunch(), 3)
		r := n.openReader(3)
		require.ErrorIs(t, r.RequireConfiguration(t.Context()), network.ErrConflictingUpdate)
		require.Equal(t, rotated.GetConfigurationHash(), r.GetNetwork().GetConfigurationHash())
	})
}

func TestClientKeepsThePublisherKeyRotationOfItsFile(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		lost := n.signLostRotation()
		n.setBranches(lost, n.signLaunch(), 3)
		r, err := reader.Open(reader.Options{Network: lost, PacketConn: n.sockets.openSocket()})
		require.NoError(t, err)
		defer r.Close()
		for range 2 {
			require.ErrorIs(t, r.ConfirmConfiguration(t.Context()), network.ErrConflictingUpdate)
		}
	})
}

func TestClientDoesNotConfirmABranchThatMostNodesNeverAdopt(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		n.setBranches(n.signLaunch(), n.signLostRotation(), 3)
		require.ErrorIs(t, n.openReader(3).ConfirmConfiguration(t.Context()), network.ErrConflictingUpdate)
	})
}

func TestFastMinorityWithConflictingUpdatesFailsNoClient(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		launched := n.signLaunch()
		n.setBranches(launched, launched, 0)
		r := n.openReader(3)
		require.NoError(t, r.ConfirmConfiguration(t.Context()))
		n.setBranches(n.signLostRotation(), launched, 7)
		time.Sleep(2 * time.Minute)
		require.NoError(t, r.ConfirmConfiguration(t.Context()))
		require.Equal(t, launched.GetConfigurationHash(), r.GetNetwork().GetConfigurationHash())
	})
}

func TestNewClientSwitchesFromLostUpdatesOfItsBootstrapNodes(t *testing.T) {
	for _, change := range []network.Change{{}, {LaunchNonce: "lost"}, {HasBase: true}, {PublisherKey: newOtherKey(), HasBase: true}} {
		runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
			launched := n.signLaunch()
			n.setBranches(n.signBranch(n.File, lostVersion, network.Change{}, change), launched, 3)
			r := n.openReader(3)
			errs := make(chan error, 2)
			go func() { errs <- r.ConfirmConfiguration(t.Context()) }()
			go func() { errs <- r.RequireConfiguration(t.Context()) }()
			require.NoError(t, errors.Join(<-errs, <-errs))
			require.Equal(t, launched.GetConfigurationHash(), r.GetNetwork().GetConfigurationHash())

			// The periodic requests for updates must continue from the new version.
			later := n.signBranch(launched, launchVersion+1, network.Change{})
			n.setBranches(later, later, 0)
			time.Sleep(2 * time.Minute)
			_, err := r.RefreshDirectory(t.Context())
			require.NoError(t, err)
			time.Sleep(time.Second)
			require.Equal(t, later.GetConfigurationHash(), r.GetNetwork().GetConfigurationHash())
		})
	}
}

func TestProofOfALaunchReplacesThatOfALostConfiguration(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		n.setBranches(n.signBranch(n.File, lostVersion, network.Change{}), n.signLaunch(), 3)
		term := n.GetFirstTerm()
		r := n.openReader(3)
		for _, term.Configuration = range []uint64{lostVersion, launchVersion} {
			proof := n.SignProofInTerm(term, n.ReleaseInTerm(round.ID{}, term).ID)
			for _, mock := range n.Mocks {
				mock.Proof.Store(proof)
			}
			require.NoError(t, r.ConfirmConfiguration(t.Context()))
			newest, err := r.ReadCheckpoint(t.Context())
			require.NoError(t, err)
			require.Equal(t, term, newest.Term)
		}
	})
}

func TestAuditCountsExactlyTheMembersWithConflictingUpdatesAsDown(t *testing.T) {
	const nodeCount = 16
	for _, conflictingCount := range []int{0, 3} {
		runInVirtualTime(t, nodeCount, func(t *testing.T, n *virtualNetwork) {
			releaseInFirstTerm(n.Network)
			n.setBranches(n.signLaunch(), n.signBranch(n.File, lostVersion, network.Change{}), nodeCount-6)
			var expected []identity.NodeID
			for index := nodeCount - conflictingCount; index < nodeCount; index++ {
				n.Mocks[index].Configuration.Store(n.signLostRotation())
				expected = append(expected, n.Nodes[index].NodeID)
			}
			result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
			require.NoError(t, err)
			require.ElementsMatch(t, expected, result.ConflictingMembers)
			require.Equal(t, nodeCount, result.Quorum.VoterCount)
			require.Equal(t, nodeCount-conflictingCount-result.Quorum.Quorum, result.Quorum.Margin)
		})
	}
}

// All clocks were ahead at the lost launch.
func TestClientLeavesNoLaunchThatMostNodesHave(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		launched, lost := n.signLaunch(), n.signBranch(n.File, launchVersion+100, network.Change{LaunchNonce: "lost"})
		n.setBranches(launched, launched, 0)
		r := n.openReader(3)
		require.NoError(t, r.ConfirmConfiguration(t.Context()))
		n.setBranches(lost, launched, 6)
		time.Sleep(2 * time.Minute)
		require.NoError(t, r.ConfirmConfiguration(t.Context()))
		require.Equal(t, launched.GetConfigurationHash(), r.GetNetwork().GetConfigurationHash())
		require.ErrorIs(t, n.openReader(3).ConfirmConfiguration(t.Context()), network.ErrConflictingUpdate, "all its bootstrap nodes have the lost launch")
	})
}
