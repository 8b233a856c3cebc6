package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestColumnOfRoundZeroIsUnknown(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 0, 1)
		network.StartNode(network.GetOptions(1))
		statusCode, reply := sendRequest(t, network.Nodes[1], "GET", "/v1/rounds/0/columns/1", "")
		require.Equal(t, http.StatusNotFound, statusCode, "%s", reply)
		require.Contains(t, string(reply), "unknown_round")
	})
}
