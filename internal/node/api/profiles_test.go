package api_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

func TestProfilesNeedTheOperatorToken(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 0, 1)
	network.StartNode(network.GetOptions(1))
	member := network.Nodes[1]
	authorization := getAuthorization(t, member)
	for kind, sampleType := range map[string]string{"cpu?seconds=1": "nanoseconds", "heap": "inuse_space",
		"goroutine": "goroutine"} {
		requireRefusal(t, "401 unauthorized", member, "GET", "/v1/profiles/"+kind, "")
		statusCode, compressed := sendRequest(t, member, "GET", "/v1/profiles/"+kind, "", authorization...)
		require.Equal(t, http.StatusOK, statusCode, "%s", compressed)
		decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
		require.NoError(t, err)
		profile, err := io.ReadAll(decompressor)
		require.NoError(t, err)
		require.Contains(t, string(profile), sampleType)
	}
	requireRefusal(t, "400 bad_request", member, "GET", "/v1/profiles/cpu?seconds=301", "", authorization...)
	requireRefusal(t, "404 not_found", member, "GET", "/v1/profiles/cmdline", "", authorization...)
}
