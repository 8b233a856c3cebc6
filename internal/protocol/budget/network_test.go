package budget_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func limitTraffic(isLimited bool, nodes ...*engine.Node) {
	for _, node := range nodes {
		node.Inject(core.TrafficLimitChanged{IsLimited: isLimited})
	}
}

func TestLimitedMembersUploadLessUntilTheLimitEnds(t *testing.T) {
	t.Parallel()
	network := protocoltest.NewNetwork(t, 96, 1)
	limited := network.Members[:8]
	measureUpload := func() (sentBytes int64) {
		network.RunRounds(1, 48)
		for _, member := range limited {
			sentBytes -= member.Host.Counters.Uplink.Bytes
		}
		network.RunRounds(1, 48)
		for _, member := range limited {
			sentBytes += member.Host.Counters.Uplink.Bytes
			require.True(t, member.HasAccepted(network.GetNewestID()))
		}
		return sentBytes
	}
	network.Run(20 * time.Second)
	limitTraffic(true, limited...)
	limitedBytes := measureUpload()
	require.Zero(t, limited[0].Machine.Audit.GetStatus().SpentBytes)
	limitTraffic(false, limited...)
	require.Less(t, 4*limitedBytes, measureUpload())
}

func TestNetworkOfLimitedNodesKeepsItsPromises(t *testing.T) {
	t.Parallel()
	network := protocoltest.NewNetwork(t, 48, 1)
	network.Run(20 * time.Second)
	limitTraffic(true, network.Nodes...)
	checkAcceptance := func() {
		network.RunRounds(2, 8)
		for _, member := range network.Members {
			require.True(t, member.HasAccepted(network.GetNewestID()), "member %d", member.Index)
		}
	}
	checkAcceptance()
	network.FullNodes[0].Kill()
	checkAcceptance()

	// Only limited members are left as sources.
	network.Publisher.Kill()
	joiner := network.StartMember(custody.MinGroupCount)
	network.Run(time.Millisecond)
	limitTraffic(true, joiner)
	network.WaitForCustody(2*time.Minute, joiner)
	require.True(t, joiner.Machine.IsTrafficLimited)
	client := network.ConnectClients(joiner, 1)[0]
	for _, header := range network.Headers {
		for column := range custody.GetColumns(joiner.ID, custody.MinGroupCount).All() {
			require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, client.ReadColumn(header.Number, column))
		}
	}
}

func TestMemberBeyondItsBudgetDownloadsNoRound(t *testing.T) {
	t.Parallel()
	network := protocoltest.NewNetwork(t, 12, 1)
	member := network.Members[0]
	limitTraffic(true, member)
	network.RunRounds(1, 1)
	knownbug.ExpectFailure(t, "P725", func(t testing.TB) {
		require.True(t, protocoltest.ListStoredColumns(member, network.GetNewestID()).IsEmpty())
	})
}
