package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// listWithOneCustodian lists three rounds of 12 nodes. Only the first node, which prepare can change, has round 2 and the certificates.
func listWithOneCustodian(t *testing.T, prepare func(n *virtualNetwork, custodian *readertest.Node)) (listed, lost []round.Number, err error) {
	const nodeCount = 12
	runInVirtualTime(t, nodeCount, func(t *testing.T, n *virtualNetwork) {
		for range 3 {
			n.StoreCertificate(n.commitEntry(n.GetNewestRound(), time.Now()))
		}
		for _, node := range n.Mocks[1:] {
			node.Missing.Store(n.counted[1], nil)
		}
		r := n.openReader(nodeCount)
		_, err = r.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		prepare(n, n.Mocks[0])
		lister := n.newLister(listing.ReaderSource{Reader: r}, &listed)
		lister.OnLost = func(failure *listing.LostRoundError) { lost = append(lost, failure.Round) }
		err = lister.ListRounds(t.Context())
	})
	return listed, lost, err
}

func TestListFindsARoundAtOneSlowNodeAmongFastOnes(t *testing.T) {
	listed, lost, err := listWithOneCustodian(t, func(_ *virtualNetwork, custodian *readertest.Node) {
		custodian.ReplyLatency.Store(int64(5 * time.Second))
	})
	require.NoError(t, err)
	require.Empty(t, lost)
	require.Equal(t, []round.Number{1, 2, 3}, listed)
}

func TestListFindsACertificateAtOneSlowNodeAmongFastOnes(t *testing.T) {
	listed, lost, err := listWithOneCustodian(t, func(n *virtualNetwork, custodian *readertest.Node) {
		custodian.Missing.Store(n.counted[1], nil)
		custodian.ReplyLatency.Store(int64(5 * time.Second))
	})
	require.NoError(t, err)
	require.Equal(t, []round.Number{2}, lost)
	require.Equal(t, []round.Number{1, 3}, listed)
}

// A congested link, or a client that is short of CPU time, completes only the small requests in time.
func TestListNamesNoLossWhileACustodianIsUp(t *testing.T) {
	for name, prepare := range map[string]func(*virtualNetwork, *readertest.Node){
		"no columns":            func(_ *virtualNetwork, node *readertest.Node) { node.SetFault(readertest.FaultNoColumns) },
		"no pages of headers":   func(_ *virtualNetwork, node *readertest.Node) { node.SetFault(readertest.FaultNewestHeaderOnly) },
		"replies after timeout": func(_ *virtualNetwork, node *readertest.Node) { node.ReplyLatency.Store(int64(40 * time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			_, lost, err := listWithOneCustodian(t, prepare)
			require.Empty(t, lost)
			require.ErrorIs(t, err, reader.ErrSlowNodes)
		})
	}
}

func TestListNamesNoLossWhileASilentCustodianVotes(t *testing.T) {
	_, lost, err := listWithOneCustodian(t, func(n *virtualNetwork, custodian *readertest.Node) {
		custodian.SetFault(readertest.FaultSilent)
		go func() {
			for {
				select {
				case <-time.After(10 * time.Second):
					n.commitEntry(n.GetNewestRound(), time.Now())
				case <-n.t.Context().Done():
					return
				}
			}
		}()
	})
	require.Empty(t, lost)
	require.ErrorIs(t, err, reader.ErrSlowNodes)
}

func TestCustodianAtItsConnectionLimitIsNotDown(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, n *virtualNetwork) {
		header := n.commitEntry(round.ID{}, time.Now())
		n.hideRound(header, 0, 1, 2)
		n.Mocks[3].SetLimits(transport.Limits{MemberConnections: 1})
		claimed, err := n.openReader(1).PollColumns(t.Context(), []round.Number{header.Number})
		require.NoError(t, err)
		require.Equal(t, []round.ColumnSet{round.AllColumns()}, claimed)
	})
}

func TestListSkipsTheRoundOfAStoppedCustodian(t *testing.T) {
	_, lost, err := listWithOneCustodian(t, func(_ *virtualNetwork, custodian *readertest.Node) { custodian.Stop() })
	require.NoError(t, err)
	require.Contains(t, lost, round.Number(2))
}

// The custodian completes handshakes, unlike a dead node. So does a hung node without the round, which must not block a skip.
func TestListNamesTheRoundOfASilentCustodianAsUnreachable(t *testing.T) {
	_, lost, err := listWithOneCustodian(t, func(_ *virtualNetwork, custodian *readertest.Node) { custodian.SetFault(readertest.FaultSilent) })
	require.NoError(t, err)
	require.Contains(t, lost, round.Number(2))
	knownbug.ExpectFailure(t, "W98", func(t testing.TB) { require.Empty(t, lost, "the list skips an intact round") })
}
