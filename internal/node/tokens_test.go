package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/node"
)

func TestStoredTokenIsAdmittedWhileThePublisherStarts(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 1, 0)
	network.StartNode(network.GetOptions(1))
	active, stop := network.StartNode(network.GetOptions(0))
	secret, err := active.CreateToken(t.Context(), "rollup")
	require.NoError(t, err)
	network.Publish(1) // The table is stored before this acknowledgement.
	stop()

	restarted, err := node.Open(network.GetOptions(0))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	time.AfterFunc(100*time.Millisecond, func() { stopped <- restarted.Run(ctx) })
	token, err := restarted.FindToken(ctx, secret)
	cancel()
	require.NoError(t, <-stopped)
	require.NoError(t, restarted.Close())
	require.NoError(t, err)
	require.Equal(t, "rollup", token.Name)
}
