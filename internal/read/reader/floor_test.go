package reader_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

func TestOnlyAProvenFloorExpiresARound(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		reference, data := publishRandom(n.Network, 0, 10)
		n.commitEntry(round.ID{Number: 10 * retentionRounds}, time.Now().Add(time.Hour))
		r := n.openReader(3)
		requireFetch(t, r, reference, data)

		n.Floor.Store(2)
		require.ErrorIs(t, n.openReader(3).Fetch(t.Context(), reference, io.Discard), reader.ErrUnavailable, "all nodes only claim it")
		n.commitEntry(n.GetNewestRound(), time.Now())
		require.ErrorIs(t, r.Fetch(t.Context(), reference, io.Discard), reader.ErrExpired)
		_, err := n.openReader(1).Sample(t.Context(), 1, 1)
		require.ErrorIs(t, err, reader.ErrExpired)
	})
}

func TestAuditBlamesForPrunedRoundsOnlyFromTheFloorOn(t *testing.T) {
	for floor, expectedFailedCount := range map[round.Number]int{1: 2, 51: 0} {
		runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
			for range 50 {
				n.hideRound(n.commitEntry(n.GetNewestRound(), time.Now().Add(-time.Hour)), 1, 2)
			}
			n.Floor.Store(floor)
			for range retentionRounds {
				n.commitEntry(n.GetNewestRound(), time.Now())
			}
			result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 8})
			require.NoError(t, err)
			require.Equal(t, expectedFailedCount, result.Members.Failed, "floor %d", floor)
		})
	}
}

func TestRoundsThatExpireDuringAnAuditAreNotLost(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		for range 20 {
			n.commitEntry(n.GetNewestRound(), time.Now())
		}
		time.Sleep(time.Minute)
		time.AfterFunc(time.Millisecond, func() {
			for n.ServedBytes.Load() == 0 {
				time.Sleep(time.Millisecond)
			}
			n.Floor.Store(20)
			n.commitEntry(n.GetNewestRound(), time.Now())
		})
		for _, node := range n.Mocks {
			node.ReplyDelay.Store(int64(10 * time.Millisecond))
		}
		result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 8, ChecksAllRounds: true})
		require.NoError(t, err)
		require.Equal(t, 20, result.WindowRoundCount)
		require.Zero(t, result.Members.Failed)
		require.Empty(t, result.UnobtainableRounds)
	})
}

func TestRoundsPrunedBeforeTheFirstFloorAreNotCalledLost(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		n.commitEntry(round.ID{}, time.Now())
		n.commitEntry(n.GetNewestRound(), time.Now())
		n.Floor.Store(2)
		upgraded := n.Mocks[0].Proof.Load().Checkpoint.Contents
		upgraded.Retention.Floor = 0
		for _, node := range n.Mocks {
			node.Proof.Store(n.SignContents(upgraded))
		}
		var listed []round.Number
		r := n.openReader(3)
		require.ErrorContains(t, n.newLister(listing.ReaderSource{Reader: r}, &listed).ListRounds(t.Context()), "retention floor")
		_, err := r.Audit(t.Context(), reader.AuditOptions{CellCount: 8})
		require.ErrorContains(t, err, "retention floor")
	})
}

func TestExpiryOfALaterReferenceDoesNotFailAnEarlierOne(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		expired, retained := n.CommitEntries("expired")[0], n.CommitEntries("retained")[0]
		r := n.openReader(3)
		n.Floor.Store(retained.Round.Number)
		n.CommitEntries()
		_, err := r.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		// The search for the retained header takes longest, because its only source is slow.
		n.Mocks[0].ReplyLatency.Store(int64(time.Second))
		n.Mocks[1].Missing.Store(retained.Round, nil)
		n.Mocks[2].Missing.Store(retained.Round, nil)
		var received []byte
		err = r.FetchAll(t.Context(), []round.Reference{retained, expired}, func(_ int, data []byte) error {
			received = append(received, data...)
			return nil
		})
		require.ErrorIs(t, err, reader.ErrExpired)
		require.Equal(t, "retained", string(received))
	})
}

func TestFailureOfALaterPartDoesNotDropThePartsBeforeIt(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		references := n.CommitEntries("first")
		references = append(references, n.CommitEntries("second")[0], n.CommitEntries(strings.Repeat("x", 2*round.CellPayloadBytes))[0])
		n.Withhold(round.AllColumns().Subtract(round.NewColumnSet(0)))
		writtenCount := 0
		err := n.openReader(3).FetchAll(t.Context(), references, func(int, []byte) error {
			writtenCount++
			time.Sleep(10 * time.Minute)
			return nil
		})
		require.ErrorIs(t, err, reader.ErrUnavailable)
		require.Equal(t, 2, writtenCount)
	})
}
