package discovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func TestRiseMustFitEveryRetainedRoundAndFullFutureRounds(t *testing.T) {
	for name, test := range map[string]struct{ fullCount, missingCount, fittingCount int }{
		"full rounds before the empty ones": {fullCount: 500, fittingCount: 800},
		"rounds without a stored header":    {missingCount: 500, fittingCount: 800},
		"only empty rounds":                 {fittingCount: 300},
	} {
		c := newCluster(t, 2, 1)
		c.File.RetentionRounds = 10_000
		n := c.nodes[1]
		for index := range test.fullCount + 260 {
			var commitments [][]byte
			if index < test.fullCount {
				commitments = slices.Repeat([][]byte{{1}}, c.File.MaxRows)
			}
			header, err := round.SignHeader(c.PublisherKey, c.File.NetworkID, round.ID{Number: uint64(test.missingCount + index)}, time.Unix(0, 0), commitments)
			require.NoError(t, err)
			require.NoError(t, n.store.Commit(store.Batch{Header: header, PinnedGroupCount: 8}))
		}
		startNodes(c.nodes...)
		neededBytes := custody.GetStorageBytes(64, uint64(test.fittingCount), float64(c.File.MaxRows), 0)
		n.store.SetFreeBytes(neededBytes * 9 / 10)
		require.ErrorIs(t, n.offerCustody(64), discovery.ErrInsufficientSpace, name)
		n.store.SetFreeBytes(neededBytes * 11 / 10)
		require.NoError(t, n.offerCustody(64), name)
	}
}

func TestNewMembersConfiguredCountMustFitTheNetworksRounds(t *testing.T) {
	c := newCluster(t, 2, 1)
	header, err := round.SignHeader(c.PublisherKey, c.File.NetworkID, round.ID{Number: 5}, time.Unix(0, 0), nil)
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].store.Commit(store.Batch{Header: header, PinnedGroupCount: 8}))
	n := c.nodes[1]
	n.config.OfferedGroupCount = round.ColumnCount
	n.store.SetFreeBytes(1 << 20)
	startNodes(c.nodes...)
	c.waitForConvergence()
	require.Equal(t, custody.MinGroupCount, n.service.GetOwnRecord().Columns.Len())
	require.ErrorIs(t, n.service.GetStatus().SpaceError, discovery.ErrInsufficientSpace)

	n.store.SetFreeBytes(1 << 40)
	c.runFor(30 * interval)
	require.Equal(t, round.ColumnCount, n.service.GetOwnRecord().Columns.Len())
	require.NoError(t, n.service.GetStatus().SpaceError)
}

func TestRiseBeforeTheFirstRoundMustFitFullFutureRounds(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.File.RetentionRounds = 10_000
	n := c.nodes[1]
	startNodes(c.nodes...)
	neededBytes := custody.GetStorageBytes(64, 300, float64(c.File.MaxRows), 0)
	n.store.SetFreeBytes(neededBytes * 9 / 10)
	require.ErrorIs(t, n.offerCustody(64), discovery.ErrInsufficientSpace)
	n.store.SetFreeBytes(neededBytes * 11 / 10)
	require.NoError(t, n.offerCustody(64))
}

func TestConfiguredCountOfALaunchNeedsNoHeadroom(t *testing.T) {
	c := newCluster(t, 2, 1)
	n := c.nodes[1]
	n.config.OfferedGroupCount = round.ColumnCount
	n.store.SetFreeBytes(1 << 20)
	startNodes(c.nodes...)
	c.waitForConvergence()
	require.Equal(t, round.ColumnCount, n.service.GetOwnRecord().Columns.Len())
}
