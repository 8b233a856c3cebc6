package discovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestMemberThatIsRemovedAndAddedAgainStaysACustodianForAWindow(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	c.publishConsent(n, 64)
	require.NoError(t, n.offerCustody(64))
	c.waitForConvergence()
	c.signRegistry(n, -1)
	c.signRegistry(n, 8)
	c.publishConsent(n, 8) // The registry has forgotten the earlier consent.
	c.runFor(20 * time.Second)
	require.Equal(t, 64, n.context.Custody.GetCurrentCount())
	counted := c.nodes[1].context.Directory.GetRecord(n.config.NodeID).Columns.Len()
	knownbug.ExpectFailure(t, "P715", func(t testing.TB) { require.Equal(t, 64, counted) })
}

func TestOfferBeforeTheFirstRoundIsCheckedAgainstTheDisk(t *testing.T) {
	c := newCluster(t, 4, 1)
	n := c.nodes[2]
	n.store.SetFreeBytes(1 << 20)
	n.config.OfferedGroupCount = 128
	startNodes(c.nodes...)
	c.waitForConvergence()
	c.runFor(20 * time.Second)
	knownbug.ExpectFailure(t, "P716", func(t testing.TB) { require.Equal(t, 8, n.context.Custody.GetCurrentCount()) })
}

// The record check needs the records of 15 members, so the first verdict need not wait longer in a larger network.
func TestRecordCheckOfANewDiskDoesNotAwaitMostOfTheDirectory(t *testing.T) {
	const nodeCount = 150
	c := startCluster(t, nodeCount, 3)
	member := c.nodes[nodeCount-1]
	member.stop()
	member.store, member.recordsReceived = storetest.NewMemory(), 0
	startNodes(member)
	c.waitUntil("the confirmation", func() bool { return member.context.CustodyState.IsConfirmed() })
	knownbug.ExpectFailure(t, "P620", func(t testing.TB) { require.Less(t, member.recordsReceived, nodeCount/2) })
}
