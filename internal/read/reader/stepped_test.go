package reader_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// runSimulatedClient calls run on a new client of n, and returns the virtual time that it took.
func runSimulatedClient(t testing.TB, n *protocoltest.Network, run func(context.Context, *reader.Reader)) time.Duration {
	t.Helper()
	return runSimulatedClientWithOptions(t, n, engine.NewNodeOptions(0), run)
}

func runSimulatedClientWithOptions(t testing.TB, n *protocoltest.Network, options engine.NodeOptions, run func(context.Context, *reader.Reader)) time.Duration {
	t.Helper()
	var client *reader.SteppedClient
	startedAt, finishedAt := n.Now(), time.Duration(0)
	options.NewClient = func(config *core.Config, initial core.InitialState) protocol.Stepper {
		client = reader.NewSteppedClient(config, n.NewCodec(), 10*time.Second)
		client.UseDirectory(initial.Directory)
		client.Go(func(ctx context.Context) {
			run(ctx, client.Reader)
			finishedAt = client.Context.Now
		})
		return client
	}
	node := n.AddNode(options)
	node.Start()
	isFinished := n.RunUntil(time.Hour, func() bool { return finishedAt > 0 })
	node.Shutdown()
	client.Close()
	require.True(t, isFinished)
	return finishedAt - startedAt
}

func TestSteppedClientIsDeterministic(t *testing.T) {
	var results [2]reader.SampleResult
	var durations [2]time.Duration
	for index := range results {
		n := protocoltest.NewNetwork(t, 40, 1)
		n.PreloadAll(3, 8)
		n.Run(5 * time.Second)
		protocoltest.KillAll(n.Members[:10]...)
		var err error
		durations[index] = runSimulatedClient(t, n, func(ctx context.Context, r *reader.Reader) {
			results[index], err = r.Sample(ctx, 0, reader.DefaultSampleCount)
		})
		require.NoError(t, err)
		require.True(t, results[index].IsAvailable())
	}
	require.Equal(t, results[0].Sampled, results[1].Sampled)
	require.Equal(t, durations[0], durations[1])
}

func TestSteppedClientTimesOutInVirtualTime(t *testing.T) {
	n := protocoltest.NewNetwork(t, 4, 0)
	protocoltest.KillAll(n.Nodes...)
	var err error
	duration := runSimulatedClient(t, n, func(ctx context.Context, r *reader.Reader) { _, err = r.ReadNewestHeader(ctx) })
	require.ErrorIs(t, err, reader.ErrUnavailable)
	require.Equal(t, 10*time.Second, duration.Round(time.Second))
}
