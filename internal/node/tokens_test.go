package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

func TestStoredTokenIsAdmittedWhileThePublisherStarts(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 1, 0)
	network.StartNode(network.GetOptions(1))
	active, stop := network.StartNode(network.GetOptions(0))
	var name, secret string
	devnettest.WaitUntil(t, "a token is committed", func() bool {
		var err error
		name += "a" // A creation that has timed out may still take its name.
		secret, err = active.CreateToken(t.Context(), name, active.GetOwnToken())
		return err == nil
	})
	stop()

	restarted, err := node.Open(network.GetOptions(0))
	require.NoError(t, err)
	restarted.SetOwnToken(active.GetOwnToken().Secret)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	time.AfterFunc(100*time.Millisecond, func() { stopped <- restarted.Run(ctx) })
	var token tokens.Token
	devnettest.WaitUntil(t, "the token is admitted, or refused before the timeout", func() bool {
		startedAt := time.Now()
		token, err = restarted.FindToken(ctx, restarted.NewCredential(secret))
		return !errors.Is(err, publishing.ErrNotReady) || time.Since(startedAt) < publishing.GetTimeout(time.Second)
	})
	cancel()
	require.NoError(t, <-stopped)
	require.NoError(t, restarted.Close())
	require.NoError(t, err)
	require.Equal(t, name, token.Name)
}
