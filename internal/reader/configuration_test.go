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

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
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

// signChanges returns file with one more update for each of changes.
func (n *virtualNetwork) signChanges(file *network.File, changes ...network.Change) *network.File {
	for _, change := range changes {
		var err error
		file, err = file.SignUpdate(n.RegistryKey, change)
		require.NoError(n.t, err)
	}
	return file
}

func TestNewClientSwitchesFromLostUpdatesThatRevokeNothing(t *testing.T) {
	for _, fault := range []readertest.Fault{readertest.FaultNone, readertest.FaultNoUpdatesHash} {
		for _, updateCount := range []int{1, 3} {
			runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
				launched := n.signBranch("launched", updateCount)
				n.setBranches(n.signChanges(n.File, network.Change{}, network.Change{}), launched, 3)
				for _, mock := range n.Mocks {
					mock.SetFault(fault)
				}
				r := n.openReader(3)
				errs := make(chan error, 2)
				go func() { errs <- r.ConfirmConfiguration(t.Context()) }()
				go func() { errs <- r.RequireConfiguration(t.Context()) }()
				require.NoError(t, errors.Join(<-errs, <-errs))
				require.Equal(t, launched.GetConfigurationHash(), r.GetNetwork().GetConfigurationHash())

				// The periodic requests for updates must continue from the new version.
				later := n.signChanges(launched, network.Change{})
				n.setBranches(later, later, 0)
				time.Sleep(2 * time.Minute)
				_, err := r.RefreshDirectory(t.Context())
				require.NoError(t, err)
				time.Sleep(time.Second)
				require.Equal(t, later.GetConfigurationHash(), r.GetNetwork().GetConfigurationHash())
			})
		}
	}
}

func TestSwitchDiscardsTheProofOfALostConfiguration(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		lost := n.signChanges(n.File, network.Change{}, network.Change{})
		n.setBranches(lost, n.signBranch("launched", 1), 3)
		header, lostTerm := releaseInFirstTerm(n.Network), n.GetFirstTerm()
		lostTerm.Configuration = lost.GetConfigurationVersion()
		r := n.openReader(3)
		for _, term := range []round.Term{lostTerm, n.GetFirstTerm()} {
			proof := n.SignProofInTerm(term, header.ID)
			for _, mock := range n.Mocks {
				mock.Proof.Store(proof)
			}
			newest, err := r.ReadCheckpoint(t.Context())
			require.NoError(t, err)
			require.Equal(t, term, newest.Term)
			require.NoError(t, r.ConfirmConfiguration(t.Context()))
		}
	})
}

func TestClientKeepsARotationOrALaunchThatMostNodesLack(t *testing.T) {
	otherKey := identity.GetPublicKey(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{77}, ed25519.SeedSize)))
	for _, change := range []network.Change{{RegistryKey: otherKey}, {PublisherKey: otherKey, HasBase: true}, {LaunchNonce: "other"}} {
		runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
			adopted := n.signChanges(n.File, network.Change{}, change)
			n.setBranches(adopted, n.signBranch("launched", 1), 3)
			for _, mock := range n.Mocks[:12] {
				mock.SetFault(readertest.FaultNoUpdatesHash)
			}
			r := n.openReader(3)
			require.ErrorIs(t, r.ConfirmConfiguration(t.Context()), network.ErrConflictingUpdate)
			require.Equal(t, adopted.GetConfigurationHash(), r.GetNetwork().GetConfigurationHash())
		})
	}
}

func TestClientKeepsTheUpdatesOfItsFileAndOfAnEarlierCheck(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		lost, launched := n.signChanges(n.File, network.Change{}, network.Change{}), n.signBranch("launched", 1)
		n.setBranches(lost, lost, 0)
		r := n.openReader(3)
		require.NoError(t, r.ConfirmConfiguration(t.Context()))
		n.setBranches(lost, launched, 3)
		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, r.ConfirmConfiguration(t.Context()), network.ErrConflictingUpdate)

		withFile, err := reader.Open(reader.Options{Network: lost, PacketConn: n.sockets.openSocket()})
		require.NoError(t, err)
		defer withFile.Close()
		require.ErrorIs(t, withFile.ConfirmConfiguration(t.Context()), network.ErrConflictingUpdate)
	})
}

func TestClientDoesNotSwitchToTheUpdatesOfAMinority(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		n.setBranches(n.signChanges(n.File, network.Change{}, network.Change{}), n.signBranch("other", 1), 3)
		for _, mock := range n.Mocks[7:] {
			mock.SetFault(readertest.FaultSilent)
		}
		require.ErrorIs(t, n.openReader(3).ConfirmConfiguration(t.Context()), network.ErrConflictingUpdate)
	})
}

func TestAuditNamesExactlyTheMembersWithConflictingUpdates(t *testing.T) {
	for _, hasConflict := range []bool{false, true} {
		runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
			releaseInFirstTerm(n.Network)
			launched := n.signBranch("launched", 2)
			n.setBranches(launched, n.signBranch("launched", 1), 13)
			var expected []identity.NodeID
			if hasConflict {
				n.setBranches(launched, n.signBranch("lost", 1), 13)
				for _, member := range n.Nodes[13:] {
					expected = append(expected, member.NodeID)
				}
			}
			result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
			require.NoError(t, err)
			require.ElementsMatch(t, expected, result.ConflictingMembers)
		})
	}
}

func TestMarginsExcludeConflictingMembers(t *testing.T) {
	const nodeCount, conflictingCount = 16, 3
	runInVirtualTime(t, nodeCount, func(t *testing.T, n *virtualNetwork) {
		releaseInFirstTerm(n.Network)
		n.setBranches(n.signBranch("launched", 2), n.signBranch("lost", 1), nodeCount-conflictingCount)
		result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
		require.NoError(t, err)
		require.Len(t, result.ConflictingMembers, conflictingCount)
		require.Equal(t, nodeCount, result.Quorum.VoterCount)
		knownbug.ExpectFailure(t, "W115", func(t testing.TB) {
			require.Equal(t, nodeCount-conflictingCount-result.Quorum.Quorum, result.Quorum.Margin)
		})
	})
}
