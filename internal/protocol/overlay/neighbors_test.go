package overlay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

const lineMemberCount = 400

// getLineDelay puts the nodes on a line, in the order of their indexes.
func getLineDelay(from, to int) time.Duration {
	return 10*time.Millisecond + (100 * time.Millisecond * time.Duration(from-to) / lineMemberCount).Abs()
}

// neighborLiar names the members that are farthest from the requester, with a round trip of 0.
type neighborLiar struct {
	*protocol.Machine
	network *protocoltest.Network
}

func (l neighborLiar) Step(clock core.Clock, event core.Event) []core.Action {
	actions := l.Machine.Step(clock, event)
	for _, action := range actions {
		send, _ := action.(core.Send)
		if reply, isReply := send.Message.(*wire.NeighborsReply); isReply {
			farthest := l.network.Members[:wire.MaxNeighborCount]
			if l.network.GetNode(send.Peer).Index < lineMemberCount/2 {
				farthest = l.network.Members[lineMemberCount-wire.MaxNeighborCount:]
			}
			reply.NodeIds, reply.RoundTripMilliseconds = nil, make([]uint32, len(farthest))
			for _, member := range farthest {
				reply.NodeIds = append(reply.NodeIds, member.ID[:]...)
			}
		}
	}
	return actions
}

func TestLeavesMoveToNearRelaysAlthoughAFifthOfTheRepliesAreFalse(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := protocoltest.NewNetwork(t, lineMemberCount, 3, func(options *engine.Options) {
		options.GetDelay = getLineDelay
		options.Parameters.MaxRows, options.Parameters.StripeRows = stripeCount, 1
	})
	for index := 0; index < lineMemberCount; index += 5 {
		network.Members[index].WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return neighborLiar{machine, network} }
	}
	network.Run(settleTime)
	requireRootedTrees(t, network)
	var parentDelay, meanRelayDelay time.Duration
	for _, member := range network.Members {
		overlay := member.Machine.Overlay
		for column := range member.Record.Columns.All() {
			for stripe := range stripeCount {
				tree, parent := assignment.GetTree(column, stripe), network.GetNode(overlay.GetParent(column, stripe).ID)
				if parent.Record.IsFullCustody() {
					continue
				}
				var total, relayCount time.Duration
				for _, record := range network.Directory.ListCustodians(column) {
					if overlay.GetPlan().IsRelay(record, tree) {
						total, relayCount = total+getLineDelay(member.Index, network.GetNode(record.NodeID).Index), relayCount+1
					}
				}
				parentDelay, meanRelayDelay = parentDelay+getLineDelay(member.Index, parent.Index), meanRelayDelay+total/relayCount
			}
		}
	}
	require.Less(t, float64(parentDelay)/float64(meanRelayDelay), 0.7)
	checkUnrequestedReplyIsIgnored(t, network, network.Members[lineMemberCount/2])
}

// checkUnrequestedReplyIsIgnored has all of member's peers name relays of its trees, with a round trip of 0.
func checkUnrequestedReplyIsIgnored(t *testing.T, network *protocoltest.Network, member *engine.Node) {
	reply := &wire.NeighborsReply{}
	for column := range member.Record.Columns.All() {
		for _, record := range network.Directory.ListCustodians(column) {
			isRelay := member.Machine.Overlay.GetPlan().IsRelay(record, assignment.GetTree(column, 0))
			if isRelay && member.Machine.Peers.Get(record.NodeID) == nil && len(reply.RoundTripMilliseconds) < wire.MaxNeighborCount {
				reply.NodeIds, reply.RoundTripMilliseconds = append(reply.NodeIds, record.NodeID[:]...), append(reply.RoundTripMilliseconds, 0)
			}
		}
	}
	require.NotEmpty(t, reply.NodeIds)
	dialCount := 0
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if _, isDial := action.(core.Dial); isDial {
				dialCount++
			}
		}
	}
	for _, peer := range member.Machine.Peers.List() {
		member.Inject(core.MessageReceived{Peer: peer.ID, Message: reply})
	}
	network.Run(time.Second)
	require.Zero(t, dialCount)
}
