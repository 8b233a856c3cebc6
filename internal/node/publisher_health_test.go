package node_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestPublisherNamesTheMemberThatBlocksAcknowledgements(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const fullIndex = 1
		network, disk := devnettest.Create(t, 1, 3), faultfs.New()
		for index := range network.Nodes {
			options := network.GetOptions(index)
			if index == fullIndex {
				options.FS = disk
			}
			network.StartNode(options)
		}
		publisher := network.Nodes[0]
		_, publication := network.Publish(1000)
		full, err := network.Nodes[fullIndex].GetClient().GetNode(t.Context())
		require.NoError(t, err)
		release := blockSyncs(disk)
		defer release()
		require.Error(t, publisher.GetClient().Call(t.Context(), "POST", "/v1/data", strings.NewReader("blocked"), new(any)))

		status := waitForProblem(t, publisher, health.NotAcknowledging)
		require.Equal(t, health.StateFailing, status.Health)
		require.Contains(t, status.Problems[0].Message, "have not signed: "+full.NodeID.String()[:12]+".")
		require.Equal(t, 1, status.Publisher.QueuedCount)
		require.Equal(t, publication.Round, status.Publisher.LastAcknowledgedRound)

		release()
		waitForStatus(t, publisher, "the queued submission is acknowledged", func(status node.Status) bool {
			return status.Health.IsReady() && status.Publisher.QueuedCount == 0 &&
				status.Publisher.LastAcknowledgedRound > publication.Round
		})
	})
}

func TestPublisherStaysReadyDuringALongSubmission(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 1)
		network.StartAll()
		publisher := network.Nodes[0]
		waitForStatus(t, publisher, "ready", func(status node.Status) bool {
			return status.Health.IsReady() && status.Publisher.IsReady
		})
		result := make(chan error, 1)
		go func() { // This fills 18 rounds.
			result <- publisher.GetClient().Call(t.Context(), "POST", "/v1/data", strings.NewReader(strings.Repeat("x",
				36e6)), new(any))
		}()
		waitForStatus(t, publisher, "the submission is answered", func(status node.Status) bool {
			require.False(t, health.HasProblem(status.Problems, health.NotAcknowledging.Code), "%+v", status.Problems)
			return len(result) > 0
		})
		require.NoError(t, <-result)
	})
}

// messageDropper discards the received messages with typeName.
type messageDropper struct {
	*protocol.Machine
	typeName string
}

func (d messageDropper) Step(clock core.Clock, event core.Event) []core.Action {
	if received, isMessage := event.(core.MessageReceived); isMessage &&
		wire.GetTypeName(received.Message) == d.typeName {
		event = core.TimerExpired{}
	}
	return d.Machine.Step(clock, event)
}

func TestPublisherNamesTheStepThatLacksSignatures(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for cause, dropped := range map[string]wire.Message{"has 0 receipts": &wire.Receipt{},
		"has 0 votes": &wire.CheckpointVote{}} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			memnet.Test(t, func(t *testing.T) {
				network := devnettest.Create(t, 1, 0)
				options := network.GetOptions(0)
				options.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
					return messageDropper{machine, wire.GetTypeName(dropped)}
				}
				network.StartNode(options)
				full, _ := network.StartNode(network.GetOptions(1))
				message := waitForProblem(t, network.Nodes[0], health.NotAcknowledging).Problems[0].Message
				require.Contains(t, message, cause)
				require.Contains(t, message, full.Transport.GetNodeID().String()[:12])
			})
		})
	}
}
