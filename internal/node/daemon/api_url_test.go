package daemon_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

func TestAPIURLFollowsTheNodesSettings(t *testing.T) {
	options := devnettest.Create(t, 0, 1).GetOptions(1)
	findURL := func(dataDirectory, variable string) string {
		url, err := daemon.FindAPIURL(dataDirectory, func(name string) (string, bool) { return variable, name == "COLONNADE_API_ADDRESS" })
		require.NoError(t, err)
		return url
	}
	stored := options.Config
	stored.APIAddress = "0.0.0.0:7600"
	require.NoError(t, node.WriteConfig(options.DataDirectory, stored))
	require.Equal(t, "http://127.0.0.1:7595", findURL("", ""))
	require.Equal(t, "http://[::1]:7601", findURL("", "[::1]:7601"))
	require.Equal(t, "http://127.0.0.1:7601", findURL(options.DataDirectory, ":7601"))
	require.Equal(t, "http://127.0.0.1:7600", findURL(options.DataDirectory, ""))

	options.Config.APIAddress = "127.0.0.1:0" // As by a flag.
	running, err := daemon.Open(options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- running.Run(ctx) }()
	require.Eventually(t, func() bool { return findURL(options.DataDirectory, ":7601") == running.API.GetURL() }, time.Minute, time.Millisecond)
	cancel()
	require.NoError(t, <-result)
	require.Equal(t, "http://127.0.0.1:7600", findURL(options.DataDirectory, ""))
}
