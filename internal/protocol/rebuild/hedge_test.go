package rebuild_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
)

// stripeRefuser answers every StripeRequest with backfilling, and counts them.
type stripeRefuser struct {
	*protocol.Machine
	requestCount *int
}

func (r stripeRefuser) Step(clock core.Clock, event core.Event) (actions []core.Action) {
	received, _ := event.(core.MessageReceived)
	request, isRequest := received.Message.(*wire.StripeRequest)
	if !isRequest {
		return r.Machine.Step(clock, event)
	}
	*r.requestCount++
	for column := range round.DecodeColumnSet(request.Columns).All() {
		actions = append(actions, core.Send{Peer: received.Peer, Message: &wire.ColumnResult{
			RequestId: request.RequestId, Round: request.Round, Column: uint32(column), Status: wire.ColumnStatus_COLUMN_STATUS_BACKFILLING,
		}})
	}
	return actions
}

func TestRefusalOfAHedgeDoesNotCancelASlowRebuilder(t *testing.T) {
	network := protocoltest.NewNetwork(t, 32, 0)
	network.PreloadAll(1, 1)
	network.Run(time.Millisecond)
	header, requester := network.Headers[0], network.Members[0]
	candidates, hedgeCount := requester.Machine.Rebuild.ListCandidates(header, 0)[0], 0
	slow, refusing := network.GetNode(candidates[0].NodeID), network.GetNode(candidates[1].NodeID)
	refusing.Kill()
	refusing.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return stripeRefuser{machine, &hedgeCount} }
	refusing.Start()
	network.Run(10 * time.Second)
	requester.InspectAfter(0, func() { requester.Machine.Peers.Connect(candidates[0]) })
	network.Run(time.Second)

	slow.Host.SetPaused(true)
	var rebuilt [][]commitment.VerifiedChunk
	requester.InspectAfter(0, func() {
		requester.Machine.Rebuild.RequestStripes(&rebuild.Request{
			Header: header, Columns: requester.Record.Columns, Priority: fetch.PriorityUrgent,
			OnColumn: func(chunks []commitment.VerifiedChunk) { rebuilt = append(rebuilt, chunks) }, OnFinished: func() {},
		})
	})
	network.Run(6 * time.Second)
	require.Equal(t, requester.Record.Columns.Len(), hedgeCount, "one request per column")
	slow.Host.SetPaused(false)
	network.Run(10 * time.Second)
	require.Len(t, rebuilt, requester.Record.Columns.Len())
}

func TestSubstitutesThatAreCutOffAreNotAwaitedInTurn(t *testing.T) {
	const cutOffCount = 7
	network := protocoltest.NewNetwork(t, 32, 0)
	network.PreloadAll(1, 1)
	network.Run(10 * time.Second)
	header, requester := network.Headers[0], network.Members[0]
	candidates := requester.Machine.Rebuild.ListCandidates(header, 0)[0][:cutOffCount]
	for _, candidate := range candidates {
		requester.InspectAfter(0, func() { requester.Machine.Peers.Connect(candidate) })
	}
	network.Run(time.Second)
	for _, candidate := range candidates {
		if node := network.GetNode(candidate.NodeID); node != requester {
			node.Host.SetPartition(1)
		}
	}
	rebuiltCount := 0
	requester.InspectAfter(200*time.Millisecond, func() {
		requester.Machine.Rebuild.RequestStripes(&rebuild.Request{
			Header: header, Columns: requester.Record.Columns, Priority: fetch.PriorityUrgent,
			OnColumn: func([]commitment.VerifiedChunk) { rebuiltCount++ }, OnFinished: func() {},
		})
	})
	network.Run(protocoltest.Interval / 2)
	require.Equal(t, requester.Record.Columns.Len(), rebuiltCount)
}
