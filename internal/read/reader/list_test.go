package reader_test

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

// virtualNetwork is a mock network in virtual time, whose rounds are committed.
type virtualNetwork struct {
	*readertest.Network
	t       *testing.T
	sockets *memoryNetwork
	counted []round.ID
}

func runInVirtualTime(t *testing.T, nodeCount int, run func(*testing.T, *virtualNetwork)) {
	runSynctest(t, func(t *testing.T) {
		n := &virtualNetwork{t: t, sockets: &memoryNetwork{}}
		n.Network = readertest.StartNetworkWithSockets(t, n.sockets.openSocket, settings, slices.Repeat([]int{round.ColumnCount}, nodeCount)...)
		run(t, n)
	})
}

// openReader returns a client whose network file lists only the first bootstrapCount nodes.
func (n *virtualNetwork) openReader(bootstrapCount int) *reader.Reader {
	file := *n.File
	file.Bootstrap = file.Bootstrap[:bootstrapCount]
	r, err := reader.Open(reader.Options{Network: &file, PacketConn: n.sockets.openSocket()})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, r.Close()) })
	return r
}

// commitEntry commits a child of parent with one entry.
func (n *virtualNetwork) commitEntry(parent round.ID, releasedAt time.Time) *round.Header {
	reference := round.Reference{Round: round.ID{Number: parent.Number + 1}, Length: 1, Digest: sha256.Sum256([]byte{0})}
	payload := round.IndexEntry{Namespace: "own", Reference: reference}.AppendEncoding([]byte{0})
	header := n.ReleaseFields(round.HeaderFields{
		Parent: parent, Term: n.GetFirstTerm(), ReleasedAt: releasedAt, DataBytes: 1, IndexBytes: len(payload) - 1,
	}, payload)
	n.counted = append(n.counted, header.ID)
	proof := n.SignProof(n.counted...)
	for _, node := range n.Mocks {
		node.Proof.Store(proof)
	}
	return header
}

func (n *virtualNetwork) newLister(source listing.Source, listed *[]round.Number) *listing.Lister {
	return &listing.Lister{
		Source: source, Namespace: "own", OnSkipped: func(round.Number) {},
		OnLost: func(lost *listing.LostRoundError) { n.t.Error(lost) },
		OnRound: func(header *round.Header, references []round.Reference) error {
			*listed = append(*listed, slices.Repeat([]round.Number{header.Number}, len(references))...)
			return nil
		},
	}
}

// commitDenseHistory returns the retained rounds of a chain with expired rounds, more
// than a window of recent ones, and a skip of skippedCount numbers.
func (n *virtualNetwork) commitDenseHistory(skippedCount uint64) (retained []round.Number) {
	for range 5 {
		n.commitEntry(n.GetNewestRound(), time.Now().Add(-time.Hour))
	}
	n.Floor.Store(n.GetNewestRound().Number + 1)
	for range retentionRounds + 20 {
		retained = append(retained, n.commitEntry(n.GetNewestRound(), time.Now()).Number)
	}
	parent := n.GetNewestRound()
	parent.Number += skippedCount
	return append(retained, n.commitEntry(parent, time.Now()).Number)
}

func TestListCoversEveryRoundFromTheFloorOn(t *testing.T) {
	for _, skippedCount := range []uint64{0, 1 << 60} {
		runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
			expected := n.commitDenseHistory(skippedCount)
			var listed []round.Number
			require.NoError(t, n.newLister(listing.ReaderSource{Reader: n.openReader(3)}, &listed).ListRounds(t.Context()))
			require.Equal(t, expected, listed)
		})
	}
}

// interruptedSource calls interrupt before each read of an index.
type interruptedSource struct {
	listing.ReaderSource
	interrupt func()
}

func (s interruptedSource) ReadPayload(ctx context.Context, header *round.Header, extent round.Extent) ([]byte, error) {
	s.interrupt()
	return s.ReaderSource.ReadPayload(ctx, header, extent)
}

func (n *virtualNetwork) interruptLink(duration time.Duration) {
	if !n.sockets.isDown.Swap(true) {
		time.AfterFunc(duration, func() { n.sockets.isDown.Store(false) })
	}
}

func TestOutageOfTheClientLosesNoRoundOfAList(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		n.commitEntry(n.commitEntry(round.ID{}, time.Now()).ID, time.Now())
		interrupt := func() { n.interruptLink(40 * time.Second) }
		var listed []round.Number
		source := interruptedSource{listing.ReaderSource{Reader: n.openReader(3)}, sync.OnceFunc(interrupt)}
		require.NoError(t, n.newLister(source, &listed).ListRounds(t.Context()))
		require.Equal(t, []round.Number{1, 2}, listed)

		source.interrupt = interrupt
		require.ErrorIs(t, n.newLister(source, &listed).ListRounds(t.Context()), reader.ErrUnavailable)
	})
}

func TestConnectedClientNamesALostRound(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		n.commitEntry(round.ID{}, time.Now())
		n.Withhold(round.AllColumns())
		lister := n.newLister(listing.ReaderSource{Reader: n.openReader(3)}, nil)
		lister.OnLost = nil
		require.ErrorContains(t, lister.ListRounds(t.Context()), "round 1 is unreachable")
	})
}

func TestClientThatReachesOneMemberLosesNoRoundWhileTheNetworkSeals(t *testing.T) {
	for _, isSealing := range []bool{true, false} {
		runInVirtualTime(t, 8, func(t *testing.T, n *virtualNetwork) {
			first := n.commitEntry(round.ID{}, time.Now())
			// The release time keeps this round recent throughout the list.
			newest := n.commitEntry(first.ID, time.Now().Add(10*time.Minute))
			if isSealing {
				n.StoreCertificate(newest) // The first mock gets it.
			}
			r := n.openReader(8)
			_, err := r.ReadCheckpoint(t.Context())
			require.NoError(t, err)
			n.hideRound(first, 0)
			for _, mock := range n.Mocks[1:] {
				mock.Stop()
			}
			lister, lostCount := n.newLister(listing.ReaderSource{Reader: r}, new([]round.Number)), 0
			lister.OnLost = func(*listing.LostRoundError) { lostCount++ }
			if err := lister.ListRounds(t.Context()); isSealing {
				require.ErrorContains(t, err, "reaches few of its voters")
				require.Zero(t, lostCount)
				_, err = r.Audit(t.Context(), reader.AuditOptions{CellCount: 1})
				require.ErrorContains(t, err, "reaches few of its voters")
			} else {
				require.NoError(t, err)
				require.Equal(t, 1, lostCount)
			}
		})
	}
}

func TestClientWhoseClockIsAheadLosesNoRoundWhileTheNetworkSeals(t *testing.T) {
	const clockOffset = time.Hour
	runInVirtualTime(t, 8, func(t *testing.T, n *virtualNetwork) {
		first := n.commitEntry(round.ID{}, time.Now().Add(-clockOffset))
		r := n.openReader(8)
		_, err := r.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		n.hideRound(first, 0)
		for _, mock := range n.Mocks[1:] {
			mock.Stop()
		}
		result := make(chan error, 1)
		go func() {
			result <- r.ConfirmAbsence(t.Context(), func() error {
				_, err := r.ReadHeader(t.Context(), first.ID)
				return err
			})
		}()
		for ; len(result) == 0; time.Sleep(n.File.Interval) {
			fields := round.HeaderFields{Parent: n.GetNewestRound(), Term: n.GetFirstTerm(), ReleasedAt: time.Now().Add(-clockOffset)}
			n.StoreCertificate(n.ReleaseFields(fields, nil))
		}
		require.ErrorContains(t, <-result, "reaches few of its voters")
	})
}
