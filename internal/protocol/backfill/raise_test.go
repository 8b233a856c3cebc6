package backfill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestFailedTaskQueriesMembersAgainAfterACustodyIncrease(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	built, member := network.AppendRound(2), network.Members[0]
	network.StoreColumns(built, round.ColumnSet{}, network.Nodes...)
	var queriedColumns round.ColumnSet
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			sent, _ := action.(core.Send)
			if query, isQuery := sent.Message.(*wire.ColumnsQuery); isQuery {
				queriedColumns = queriedColumns.Union(round.DecodeColumnSet(query.Columns))
			}
		}
	}
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return !queriedColumns.IsEmpty() }))

	member.Inject(discovery.CustodyOffered{GroupCount: 32})
	network.Run(protocoltest.Interval / 2)
	custodyColumns := member.Machine.GetCustodyColumns(built.Header.Number)
	require.Equal(t, 32, custodyColumns.Len())
	require.Empty(t, custodyColumns.Subtract(queriedColumns).List(), "custody columns without a ColumnsQuery")
}
