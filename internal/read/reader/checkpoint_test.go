package reader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestNewestProofIsFoundAtOneHolderAmongStaleAndLyingNodes(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, slices.Repeat([]int{64}, 48)...)
		first, second, third := releaseInFirstTerm(n), releaseInFirstTerm(n), releaseInFirstTerm(n)
		stale, uncommitted := n.SignProof(first.ID), n.SignProof(first.ID, third.ID)
		uncommitted.Votes = uncommitted.Votes[:len(n.Mocks)/2]
		for index, node := range n.Mocks {
			node.Proof.Store(stale)
			if index%4 == 0 {
				node.Proof.Store(uncommitted)
			}
		}
		holder := slices.IndexFunc(n.Mocks, func(node *readertest.Node) bool { return node.Record.Columns.Has(int(second.Number)) })
		n.Mocks[holder].Proof.Store(n.SignProof(first.ID, second.ID))

		r := openReader(t, n, 0)
		committed, err := r.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		require.Equal(t, second.ID, committed.Round)

		n.Mocks[holder].Proof.Store(stale)
		committed, err = r.PollCheckpoint(t.Context())
		require.NoError(t, err)
		require.Equal(t, second.ID, committed.Round)
	})
}

// While no checkpoint is known, only the holders of the newest round of a term without seals are asked.
func TestFirstProofExtendsTheSearchToEarlierRounds(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, slices.Repeat([]int{64}, 48)...)
		first, second, third := releaseInFirstTerm(n), releaseInFirstTerm(n), releaseInFirstTerm(n)
		sources, _ := certificate.ListSources(membership.NewDirectory(n.Records), third.Number, func(int, func(i, j int)) {})
		for _, node := range n.Mocks {
			switch index := slices.IndexFunc(sources, func(source *membership.Record) bool { return source.NodeID == node.Record.NodeID }); {
			case index == 0:
				node.Proof.Store(n.SignProof(first.ID))
			case index < 0:
				node.Proof.Store(n.SignProof(first.ID, second.ID))
			}
		}
		// One in 11 random samples includes the node with the first proof.
		for range 3 {
			committed, err := openReader(t, n, 0).ReadCheckpoint(t.Context())
			require.NoError(t, err)
			require.Equal(t, second.ID, committed.Round)
		}
	})
}

func TestNetworkWithoutACheckpointIsAnErrorAndNoEmptyList(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 8, 8, 8)
		releaseInFirstTerm(n)
		_, err := openReader(t, n, 0).ReadCheckpoint(t.Context())
		require.ErrorIs(t, err, reader.ErrUnavailable)
		require.ErrorContains(t, err, "upgrade them first")
	})
}

func TestLeaderWithAnOldDiskDoesNotEndTheSearch(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128, 128, 127, 127)
		term := n.GetFirstTerm()
		term.Publisher = round.Hash(n.Mocks[0].Record.NodeID)
		first, second := releaseInFirstTerm(n), releaseInFirstTerm(n)
		n.ReleaseInTerm(second.ID, term)
		for _, node := range n.Mocks {
			if node.Proof.Store(n.SignProof(first.ID)); !node.Record.IsFullCustody() {
				node.Proof.Store(n.SignProof(first.ID, second.ID))
			}
		}
		committed, err := openReader(t, n, 0).ReadCheckpoint(t.Context())
		require.NoError(t, err)
		require.Equal(t, second.ID, committed.Round)
	})
}

func TestDirectoryThatLacksMostMembersIsCompletedElsewhere(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 8, 8, 8)
		for _, node := range n.Mocks {
			node.SetFault(readertest.FaultOwnRecordOnly)
		}
		directory, err := openReader(t, n, 0).GetDirectory(t.Context())
		require.NoError(t, err)
		require.Len(t, directory.ListRecords(), len(n.Mocks))
	})
}

func TestSlowNodeCompletesTheDirectoryOfAWipedOne(t *testing.T) {
	runSynctest(t, func(t *testing.T) {
		sockets := &memoryNetwork{}
		n := readertest.StartNetworkWithSockets(t, sockets.openSocket, settings, 8, 8)
		n.Mocks[0].SetFault(readertest.FaultOwnRecordOnly)
		n.Mocks[1].ReplyDelay.Store(int64(1500 * time.Millisecond))
		r, err := reader.Open(reader.Options{Network: n.File, PacketConn: sockets.openSocket()})
		require.NoError(t, err)
		defer r.Close()
		directory, err := r.GetDirectory(t.Context())
		require.NoError(t, err)
		require.Len(t, directory.ListRecords(), len(n.Mocks))
	})
}

// The full-custody node missed the last proof, and the leader has lost it with its disk.
func TestWipedLeaderDoesNotEndTheSearchOneRoundEarly(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, 128, 128, 127, 127)
		term := n.GetFirstTerm()
		term.Publisher = round.Hash(n.Mocks[0].Record.NodeID)
		first := n.ReleaseInTerm(round.ID{}, term)
		second := n.ReleaseInTerm(first.ID, term)
		n.Mocks[1].Proof.Store(n.SignProofInTerm(term, first.ID))
		for _, holder := range n.Mocks[2:] {
			holder.Proof.Store(n.SignProofInTerm(term, first.ID, second.ID))
		}
		committed, err := openReader(t, n, 0).ReadCheckpoint(t.Context())
		require.NoError(t, err)
		require.Equal(t, second.ID, committed.Round)
	})
}

func TestDirectoryOfWipedNodesDoesNotShowThatARoundIsUndecided(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, slices.Repeat([]int{128}, 16)...)
		first, _ := releaseInFirstTerm(n), releaseInFirstTerm(n)
		for _, node := range n.Mocks {
			node.SetFault(readertest.FaultOwnRecordOnly)
			node.Proof.Store(n.SignProof(first.ID))
		}
		r := openReader(t, n, 0)
		_, err := r.ReadCheckpoint(t.Context())
		require.ErrorIs(t, err, reader.ErrUnavailable)

		for _, node := range n.Mocks {
			node.SetFault(readertest.FaultNone)
		}
		committed, err := r.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		require.Equal(t, first.ID, committed.Round)
	})
}
