package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/reader"
)

// The first 50 rounds are below the window by their numbers, and postdated by a day.
func TestAuditBlamesOnlyForPostdatedRoundsWhoseNumbersAreRetained(t *testing.T) {
	for prunedCount, expectedFailedCount := range map[int]int{50: 0, 100: 2} {
		runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
			for index := range 50 + retentionRounds {
				if index < prunedCount {
					n.hideRound(n.commitEntry(n.GetNewestRound(), time.Now().Add(24*time.Hour)), 1, 2)
				} else {
					n.commitEntry(n.GetNewestRound(), time.Now())
				}
			}
			result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 8})
			require.NoError(t, err)
			require.Equal(t, expectedFailedCount, result.Members.Failed, "%d pruned rounds", prunedCount)
		})
	}
}

// The first 50 rounds are below the window by their numbers, but their release times retain them.
func TestAuditBlamesAMajorityForPruningRoundsThatTheirTimeRetains(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		for index := range 50 + retentionRounds {
			if committed := n.commitEntry(n.GetNewestRound(), time.Now()); index < 50 {
				n.hideRound(committed, 1, 2)
			}
		}
		result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 8})
		require.NoError(t, err)
		require.Equal(t, 2, result.Members.Failed)
	})
}

// The release times of the first 50 rounds have passed, but are after those of the later rounds.
func TestAuditBlamesNobodyForPostdatedRoundsWhoseTimeHasPassed(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		for range 50 {
			n.hideRound(n.commitEntry(n.GetNewestRound(), time.Now()), 1, 2)
		}
		for range retentionRounds {
			n.commitEntry(n.GetNewestRound(), time.Now().Add(-time.Second))
		}
		result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 8})
		require.NoError(t, err)
		require.Zero(t, result.Members.Failed)
	})
}

// Members that were down prune postdated rounds later than one that was not.
func TestAuditDoesNotBlameTheFirstMemberThatPrunesPostdatedRounds(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		for index, mock := range n.Mocks {
			mock.RetainsAllRounds.Store(index != 1)
		}
		for range 50 {
			n.hideRound(n.commitEntry(n.GetNewestRound(), time.Now().Add(24*time.Hour)), 1)
		}
		for range retentionRounds {
			n.commitEntry(n.GetNewestRound(), time.Now())
		}
		result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 8})
		require.NoError(t, err)
		require.Zero(t, result.Members.Failed)
	})
}
