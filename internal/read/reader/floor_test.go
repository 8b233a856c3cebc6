package reader_test

import (
	"io"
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
