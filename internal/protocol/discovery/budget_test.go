package discovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/budget"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestBudgetRefusesOnlyVoluntaryRises(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	require.NoError(t, n.offerCustody(16))
	n.config.Budget = core.Budget{DiskBytes: 1}
	n.restart()
	c.waitForConvergence()
	require.Equal(t, 16, n.context.Custody.GetCurrentCount(), "a budget must not lower an advertisement")
	require.ErrorIs(t, n.offerCustody(17), budget.ErrExceeded)

	n.config.OfferedGroupCount = 64
	n.restart()
	c.waitForConvergence()
	require.ErrorIs(t, n.service.GetStatus().SpaceError, budget.ErrExceeded)
	require.Equal(t, 16, n.context.Custody.GetCurrentCount())
	require.False(t, n.service.IsOfferUndecided())

	c.signRegistry(n, 32)
	c.publishRegistry()
	c.waitForConvergence()
	require.Equal(t, 32, n.context.Custody.GetCurrentCount(), "the stake's count is not voluntary")

	n.config.Budget = core.Budget{}
	n.restart()
	c.waitForConvergence()
	require.Equal(t, 64, n.context.Custody.GetCurrentCount())
}
