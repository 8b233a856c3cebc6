package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestAnnouncementsOfAnotherVariantAreRetriedWithBackoff(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := protocoltest.NewNetwork(t, 16, 2)
	publisher, member := network.NewSigner(network.Publisher), network.Members[0]
	publisher.ReleaseCertified()
	network.Run(protocoltest.Interval)
	backup := publisher.Store.Clone()
	publisher.Host.SetPartition(1)
	lost := publisher.Release(1)
	network.Run(protocoltest.Interval)
	publisher.Host.SetPartition(0)
	publisher.Restart(backup)
	require.Equal(t, lost.Number, publisher.ReleaseCertified().Number)
	member.Inject(core.MessageReceived{Peer: network.FullNodes[0].ID, Message: &wire.HeaderPush{Header: lost.Encode()}})
	network.Run(2 * time.Minute)
	_, variant, isStored := store.FindVariant(member.Store, lost.ID)
	require.True(t, isStored && variant.Columns.IsEmpty())
	require.False(t, member.Machine.Backfill.NeedsDownload(lost.Number), "an abandoned round is no suspect of the loss monitor")
	require.Zero(t, member.Machine.Backfill.GetStatus().MissingColumnCount, "an abandoned round is not counted")

	queryCount := 0
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			sent, _ := action.(core.Send)
			if _, isQuery := sent.Message.(*wire.ColumnsQuery); isQuery && sent.Peer == network.FullNodes[0].ID {
				queryCount++
			}
		}
	}
	network.Run(10 * protocoltest.Interval)
	require.Positive(t, queryCount)
	require.LessOrEqual(t, queryCount, 3)
}
