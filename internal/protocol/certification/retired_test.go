package certification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestNodeSendsItsProofToAClientThatKnowsAHigherTermOfAnotherCommittee(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	publisher.ReleaseCommitted()
	client := network.ConnectClients(publisher.Node, 1)[0]
	var hasProofs []bool
	client.Node.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if reply, isReply := received.Message.(*wire.CheckpointReply); isReply {
			hasProofs = append(hasProofs, len(reply.Proof) > 0)
		}
	}
	known := publisher.Checkpoint.GetPosition()
	known.Term.Counter += 1000
	for range 2 {
		client.Send(&wire.CheckpointRequest{RequestId: 1, KnownPosition: known.Encode()})
		network.Run(time.Second)
		known.Term.Committee[0]++
	}
	require.Equal(t, []bool{false, true}, hasProofs)
}

// All nodes but one return from snapshots while that one is cut off.
func TestNodeReportsThatALaterCheckpointRetractsItsProof(t *testing.T) {
	network, publisher := newNetwork(t, 0, 5)
	publisher.ReleaseCommitted()
	network.Run(time.Second)
	informed, snapshots := network.FullNodes[0], map[*engine.Node]*storetest.Memory{}
	for _, node := range network.Nodes {
		snapshots[node] = node.Store.Clone()
	}
	publisher.ReleaseCommitted()
	publisher.ReleaseCommitted()
	network.Run(time.Second)
	protocoltest.SetPartition(1, informed)
	for _, node := range network.FullNodes[1:] {
		protocoltest.RestartWithDisk(node, snapshots[node])
	}
	publisher.Restart(snapshots[publisher.Node])
	publisher.ReleaseCommitted()
	isReported := func() bool {
		return health.HasProblem(informed.Machine.CollectProblems(), health.RoundsSuperseded.Code)
	}
	require.False(t, isReported())
	protocoltest.SetPartition(0, informed)
	informed.Connect(publisher.Node)
	network.Run(time.Second)
	informed.Inject(core.MessageReceived{Peer: publisher.ID, Message: &wire.CheckpointPush{Proof: publisher.Machine.Proof.Encode()}})
	require.True(t, network.RunUntil(time.Second, isReported))
}
