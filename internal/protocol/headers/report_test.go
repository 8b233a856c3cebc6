package headers_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// collectOutcomes returns a list to which node's acceptances and equivocation reports are appended.
func collectOutcomes(node *engine.Node) *[]string {
	outcomes := new([]string)
	node.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			notice, _ := action.(core.Notice)
			switch notice.Event.(type) {
			case core.RoundAccepted:
				*outcomes = append(*outcomes, "accepted")
			case headers.EquivocationRecorded:
				*outcomes = append(*outcomes, "equivocation")
			}
		}
	}
	return outcomes
}

// releaseFirstVariant releases round 2, and returns a member and a function that sends it a second header.
func releaseFirstVariant(t *testing.T) (*protocoltest.Network, *engine.Node, func()) {
	t.Helper()
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(1, 2)
	network.Run(5 * time.Second)
	member := network.Members[7]
	client := network.ConnectClients(member, 1)[0]
	_, err := network.Release(2)
	require.NoError(t, err)
	evidence := &wire.EquivocationEvidence{FirstHeader: network.Headers[1].Encode(), SecondHeader: buildSecondVariant(t, network, 2).Header.Encode()}
	return network, member, func() { client.Send(evidence) }
}

func TestVerdictThatIsBeingWrittenPrecedesTheEquivocationReport(t *testing.T) {
	network, member, sendEvidence := releaseFirstVariant(t)
	outcomes := collectOutcomes(member)
	// A simulated write takes effect when it starts, and is announced after DiskDelay.
	member.DiskDelay = time.Second
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return member.HasAccepted(network.GetNewestID()) }))
	sendEvidence()
	require.True(t, network.RunUntil(time.Second, func() bool { return member.Machine.Headers.IsEquivocated(2) }))
	require.Empty(t, *outcomes)
	network.Run(protocoltest.Interval)
	require.Equal(t, []string{"accepted", "equivocation"}, *outcomes)
}

func TestEquivocationIsReportedOnlyOnceARestartCannotForgetIt(t *testing.T) {
	network, member, sendEvidence := releaseFirstVariant(t)
	outcomes := collectOutcomes(member)
	member.Store.SetWriteError(errors.New("no space left on device"))
	network.Run(time.Second)
	sendEvidence()
	network.Run(20 * time.Second)
	require.True(t, member.Machine.Headers.IsEquivocated(2))
	require.Empty(t, *outcomes)
	require.Zero(t, member.Machine.Headers.CountEquivocatedRounds())

	member.Store.SetWriteError(nil)
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return len(*outcomes) > 0 }))
	require.Equal(t, 1, member.Machine.Headers.CountEquivocatedRounds())
	member.Kill()
	rounds, err := member.Store.ListRounds(2, 2)
	require.NoError(t, err)
	require.Len(t, rounds[0].Variants, 2)
	member.Start()
	network.Run(2 * protocoltest.Interval)
	require.NotContains(t, *outcomes, "accepted")
}

func TestVariantThatCannotBeStoredIsBackfilling(t *testing.T) {
	network, member, sendEvidence := releaseFirstVariant(t)
	network.Run(5 * time.Second)
	conflicts, column := protocoltest.CollectNotices[headers.EquivocationDetected](member), member.Machine.GetCustodyColumns(2).List()[0]
	readStatus := func(id round.ID) wire.ColumnStatus {
		return member.Machine.Serving.GetView().ReadColumn(member.Store, id, column).Status
	}
	member.Store.SetWriteError(errors.New("no space left on device"))
	sendEvidence()
	network.Run(20 * time.Second)
	require.Len(t, *conflicts, 1)
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, readStatus((*conflicts)[0].Second.ID))
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, readStatus(network.Headers[1].ID))
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, readStatus(round.ID{Number: 2, Hash: round.Hash{1}}))
}
