package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
)

func TestLaunchSignsNoUpdateAfterAnElectionDuringItsPrompt(t *testing.T) {
	t.Parallel()
	path, publisherID := createNetworkFile(t), identity.NodeID{1}
	requireExit(t, 0, "", "registry", "add", "--network", path, "--offline", "--yes", publisherID.String())
	var isElected atomic.Bool
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/node", func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(writer).Encode(map[string]any{"node_id": publisherID}))
	})
	routes.HandleFunc("GET /v1/publisher", func(writer http.ResponseWriter, _ *http.Request) {
		status := node.PublisherStatus{State: election.StateActive}
		if !isElected.Swap(true) {
			status = node.PublisherStatus{State: election.StateElecting, PendingLaunch: &election.PendingLaunch{RegistryVersion: 2}}
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(status))
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	tokenFile := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte("token-of-the-mock-publisher"), 0o600))

	requireExit(t, 0, "would start a new chain", "network", "launch", "--yes", "--network", path, "--api", server.URL, "--token-file", tokenFile)
	require.NoFileExists(t, filepath.Join(filepath.Dir(path), network.UpdatesFileName))
}

func TestWipedPublisherTakesALaunchWithTheOperatorsToken(t *testing.T) {
	t.Parallel()
	nodes := devnettest.Create(t, 1, 1)
	stops := nodes.StartAll()
	nodes.Publish(100)
	publisher, operatorTokenFile := nodes.Nodes[0], filepath.Join(t.TempDir(), "token")
	for _, stop := range stops {
		stop()
	}
	require.NoError(t, os.Rename(publisher.TokenFile, operatorTokenFile))
	for index, described := range nodes.Nodes {
		if index == 0 {
			require.NoError(t, os.RemoveAll(filepath.Join(described.DataDirectory, node.StoreDirectoryName)))
		} else { // A voter without its vote counts as restored.
			require.NoError(t, os.Remove(filepath.Join(described.DataDirectory, node.StoreDirectoryName, "state", "vote")))
		}
		nodes.StartNode(nodes.GetOptions(index))
	}
	devnettest.WaitUntil(t, "a launch is pending", func() bool {
		status, err := publisher.GetClient().GetPublisher(t.Context())
		return err == nil && status.PendingLaunch != nil
	})
	requireExit(t, 0, "would continue after round", "network", "launch", "--yes", "--network", nodes.NetworkFile, "--api", publisher.APIURL, "--token-file", operatorTokenFile)

	launched, err := network.Load(nodes.NetworkFile)
	require.NoError(t, err)
	require.ErrorContains(t, api.Client{URL: publisher.APIURL}.ConfirmLaunch(t.Context(), 1, 0, launched.LaunchNonce), "Bearer", "the nonce is public")
}
