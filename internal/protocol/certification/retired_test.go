package certification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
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
