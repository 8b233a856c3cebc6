package reader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// isReturnedRoundCalledLost audits lostCount lost rounds and one that becomes readable after the search, long before the audit ends.
func isReturnedRoundCalledLost(t *testing.T, lostCount int) (isCalledLost bool) {
	const outageDuration = 5 * time.Second
	runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
		returning := n.commitEntry(round.ID{}, time.Now())
		for range lostCount + 1 {
			id := n.GetNewestRound()
			for _, mock := range n.Mocks {
				mock.Missing.Store(id, true)
			}
			n.commitEntry(id, time.Now())
		}
		defer time.AfterFunc(outageDuration, func() {
			for _, mock := range n.Mocks {
				mock.Missing.Delete(returning.ID)
			}
		}).Stop()
		startedAt := time.Now()
		result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
		require.NoError(t, err)
		require.Greater(t, time.Since(startedAt), 2*outageDuration)
		require.GreaterOrEqual(t, len(result.LostRounds), lostCount)
		isCalledLost = slices.Contains(result.LostRounds, returning.Number)
	})
	return isCalledLost
}

// An audit reads 32 random lost rounds again before it repeats the inventory. That sample has
// no seed, and includes the returned round in all audits of this test with a probability of 1/27.
func TestReturnedRoundAmongManyLostOnesIsNotCalledLost(t *testing.T) {
	for _, lostCount := range []int{10, 95, 95, 95} {
		require.False(t, isReturnedRoundCalledLost(t, lostCount))
	}
}
