package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

// refusingMachine answers every request for a column with "backfilling".
type refusingMachine struct{ *protocol.Machine }

func (m refusingMachine) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	request, isRequest := received.Message.(*wire.ColumnsRequest)
	if !isRequest {
		return m.Machine.Step(clock, event)
	}
	return []core.Action{core.Send{Peer: received.Peer, Message: &wire.ColumnResult{
		RequestId: request.RequestId, Round: request.FirstRound, Column: uint32(round.DecodeColumnSet(request.Columns).List()[0]),
		Status: wire.ColumnStatus_COLUMN_STATUS_BACKFILLING,
	}}}
}

func TestSampleThatOnlyAWithholdingPublisherAdvertisesIsRebuilt(t *testing.T) {
	network := protocoltest.NewNetwork(t, 48, 0)
	network.Publisher.Kill()
	network.Publisher.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return refusingMachine{machine} }
	network.Publisher.Start()
	built, member := network.AppendRound(2), network.Members[0]
	network.StoreColumns(built, round.AllColumns(), append([]*engine.Node{network.Publisher}, network.Members[1:]...)...)
	network.Run(time.Millisecond)
	sample := sampling.DrawColumns(member.Key, built.Header.Hash, member.Record.Columns).List()[0]
	for _, node := range network.Members {
		if node.Record.Columns.Has(sample) {
			node.Kill()
		}
	}
	require.True(t, network.RunUntil(2*protocoltest.Interval, func() bool { return member.HasAccepted(built.Header.ID) }))
}
