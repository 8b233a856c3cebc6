package node_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/health"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/vfs/faultfs"
)

func TestPublisherNamesTheMemberThatBlocksAcknowledgements(t *testing.T) {
	t.Parallel()
	const fullIndex = 1
	network, disk, released := devnettest.Create(t, 1, 3), faultfs.New(), make(chan struct{})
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
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	disk.SetHook(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.KindSync {
			<-released
		}
		return nil
	})
	require.Error(t, publisher.GetClient().Call(t.Context(), "POST", "/v1/data", strings.NewReader("blocked"), new(any)))

	status := waitForProblem(t, publisher, health.NotAcknowledging)
	require.Equal(t, health.StateFailing, status.Health)
	require.Contains(t, status.Problems[0].Message, "have not signed: "+full.NodeID.String()[:12]+".")
	require.Equal(t, 1, status.Publisher.QueuedCount)
	require.Equal(t, publication.Round, status.Publisher.LastAcknowledgedRound)

	release()
	waitForStatus(t, publisher, "the queued submission is acknowledged", func(status node.Status) bool {
		return status.Health.IsReady() && status.Publisher.QueuedCount == 0 && status.Publisher.LastAcknowledgedRound > publication.Round
	})
}

func TestPublisherStaysReadyDuringALongSubmission(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 1, 1)
	network.StartAll()
	publisher := network.Nodes[0]
	waitForStatus(t, publisher, "ready", func(status node.Status) bool { return status.Health.IsReady() && status.Publisher.IsReady })
	result := make(chan error, 1)
	go func() { // This fills 18 rounds.
		result <- publisher.GetClient().Call(t.Context(), "POST", "/v1/data", strings.NewReader(strings.Repeat("x", 36e6)), new(any))
	}()
	waitForStatus(t, publisher, "the submission is answered", func(status node.Status) bool {
		require.False(t, health.HasProblem(status.Problems, health.NotAcknowledging.Code), "%+v", status.Problems)
		return len(result) > 0
	})
	require.NoError(t, <-result)
}
