package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/retrykey"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestStoredTokenIsAdmittedWhileThePublisherStarts(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 0)
		network.StartNode(network.GetOptions(1))
		active, stop := network.StartNode(network.GetOptions(0))
		const name = "rollup"
		network.Publish(1)
		secret, err := active.CreateToken(t.Context(), name, active.GetOwnToken())
		require.NoError(t, err)
		require.Regexp(t, "^"+retrykey.AddScope("[A-Z2-7]{26}$", active.GetNetwork().NetworkID, name), secret)
		stop()

		restarted, err := node.Open(network.GetOptions(0))
		require.NoError(t, err)
		restarted.SetOwnToken(active.GetOwnToken().Secret)
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan error)
		time.AfterFunc(100*time.Millisecond, func() { stopped <- restarted.Run(ctx) })
		token, err := restarted.FindToken(ctx, restarted.NewCredential(secret))
		cancel()
		require.NoError(t, <-stopped)
		require.NoError(t, restarted.Close())
		require.NoError(t, err)
		require.Equal(t, name, token.Name)
	})
}
