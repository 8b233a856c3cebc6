package e2e

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

const defaultAPIURL = "http://127.0.0.1:7595"

// hostedNetwork is a sha256 network that is set up with the documented
// commands, with each node in its own network namespace.
type hostedNetwork struct {
	t               testing.TB
	internet        *netnstest.Internet
	directory, file string
	nodes           []*hostedNode
}

type hostedNode struct {
	NodeID    string `json:"node_id"`
	PublicKey string `json:"public_key"`

	host        *netnstest.Host
	directory   string
	isPublisher bool
	stop        func()
}

func createHostedNetwork(t testing.TB, flags ...string) *hostedNetwork {
	n := &hostedNetwork{t: t, internet: netnstest.NewInternet(t), directory: t.TempDir()}
	n.file = filepath.Join(n.directory, "network.toml")
	requireSuccess(t, append([]string{"network", "create", "--dir", n.directory, "--scheme=sha256"}, flags...)...)
	return n
}

// addNode initializes and registers a node. A nil key lets init create one.
func (n *hostedNetwork) addNode(nat netnstest.NAT, key ed25519.PrivateKey, flags ...string) *hostedNode {
	added := &hostedNode{host: n.internet.AddHost(nat), directory: n.t.TempDir(), isPublisher: slices.Contains(flags, "--publisher-key-file")}
	if key != nil {
		require.NoError(n.t, identity.WriteKeyFile(filepath.Join(added.directory, identity.KeyFileName), key))
	}
	output := requireSuccess(n.t, append([]string{"init", "--network", n.file, "--data-dir", added.directory, "--json"}, flags...)...)
	require.NoError(n.t, json.Unmarshal([]byte(output), added))
	requireSuccess(n.t, "registry", "add", "--network", n.file, "--offline", "--group-count=128", added.NodeID)
	n.nodes = append(n.nodes, added)
	return added
}

// startNodes starts all nodes, and launches the network at the first publisher.
func (n *hostedNetwork) startNodes(bootstrapNodes ...*hostedNode) {
	for _, bootstrap := range bootstrapNodes {
		requireSuccess(n.t, "network", "add-bootstrap", "--network", n.file,
			"--public-key", bootstrap.PublicKey, "--address", bootstrap.host.Address.String()+":7594")
	}
	for _, started := range n.nodes {
		started.stop = startBackground(n.t, started.host.NewCommand(executable, "node", "--data-dir", started.directory).Args...)
	}
	for _, started := range n.nodes {
		if started.isPublisher {
			started.waitForCondition(n.t, "a launch is pending", isLaunchDue)
			runInHost(n.t, started.host, "network", "launch", "--yes", "--network", n.file,
				"--api", defaultAPIURL, "--token-file", filepath.Join(started.directory, "api-token"))
			return
		}
	}
}

func runInHost(t testing.TB, host *netnstest.Host, arguments ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	command := host.NewCommand(append([]string{executable}, arguments...)...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%v\n%s%s", arguments, output, &stderr)
	return strings.TrimSpace(string(output))
}

func (n *hostedNode) publishRandomData(t testing.TB, seed byte, byteCount int) ([]byte, round.Reference) {
	data, path := commitmenttest.GeneratePayload(seed, byteCount), filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	reference, err := round.ParseReference(runInHost(t, n.host,
		"publish", path, "--api", defaultAPIURL, "--token-file", filepath.Join(n.directory, "api-token")))
	require.NoError(t, err)
	return data, reference
}

// sendGet sends a GET request to the node's API.
func (n *hostedNode) sendGet(path string) (*http.Response, error) {
	dialInHost := func(_ context.Context, network, address string) (conn net.Conn, err error) {
		n.host.Enter(func() { conn, err = net.Dial(network, address) })
		return conn, err
	}
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: dialInHost}}
	return client.Get(defaultAPIURL + path)
}

// getJSON reports whether the node's API answered with JSON.
func (n *hostedNode) getJSON(path string, reply any) bool {
	response, err := n.sendGet(path)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(reply) == nil
}

func (n *hostedNode) waitForCondition(t testing.TB, description string, isMet func(node.Status) bool) {
	t.Helper()
	devnettest.WaitUntil(t, description, func() bool {
		var status node.Status
		return n.getJSON("/v1/node", &status) && isMet(status)
	})
}

func (n *hostedNode) waitForAcceptance(t testing.TB, number round.Number) (verdict api.Round) {
	t.Helper()
	devnettest.WaitUntil(t, "node accepts the round", func() bool {
		return n.getJSON(fmt.Sprintf("/v1/rounds/%d", number), &verdict) && verdict.Status == "accepted"
	})
	return verdict
}
