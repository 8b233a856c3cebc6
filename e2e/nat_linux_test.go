package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/transport"
	"github.com/cobalt-relay/colonnade/internal/transport/netnstest"
)

const defaultAPIURL = "http://127.0.0.1:7595"

// hostedNode is a node with default addresses in its own network namespace.
type hostedNode struct {
	host      *netnstest.Host
	directory string
	NodeID    string `json:"node_id"`
	PublicKey string `json:"public_key"`
	stop      func()
}

func runInHost(t *testing.T, host *netnstest.Host, arguments ...string) []byte {
	t.Helper()
	var stderr bytes.Buffer
	command := host.NewCommand(append([]string{executable}, arguments...)...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%v\n%s%s", arguments, output, &stderr)
	return output
}

// waitForCondition polls the status command until isMet returns true.
func (n *hostedNode) waitForCondition(t *testing.T, description string, isMet func(node.Status) bool) {
	t.Helper()
	devnettest.WaitUntil(t, description, func() bool {
		// The exit status also reports problems, so the output is the result.
		output, _ := n.host.NewCommand(executable, "status", "--api", defaultAPIURL, "--json").Output()
		var status node.Status
		return json.Unmarshal(output, &status) == nil && isMet(status)
	})
}

// TestMembersBehindNAT sets up a network as the documentation does. The only
// public member holds 8 columns, so once the publisher and the full-custody node
// stop, the data can come only from members behind NAT, to a client behind NAT.
func TestMembersBehindNAT(t *testing.T) {
	t.Parallel()
	internet, directory := netnstest.NewInternet(t), t.TempDir()
	networkFile := filepath.Join(directory, "network.toml")
	requireSuccess(t, "network", "create", "--dir", directory, "--scheme=sha256", "--round-interval=2s")
	var nodes []*hostedNode
	addNode := func(nat netnstest.NAT, flags ...string) *hostedNode {
		added := &hostedNode{host: internet.AddHost(nat), directory: filepath.Join(directory, fmt.Sprint("node-", len(nodes)))}
		output := requireSuccess(t, append([]string{"init", "--network", networkFile, "--data-dir", added.directory, "--json"}, flags...)...)
		require.NoError(t, json.Unmarshal([]byte(output), added))
		requireSuccess(t, "registry", "add", "--network", networkFile, "--offline", added.NodeID)
		nodes = append(nodes, added)
		return added
	}
	publisher := addNode(netnstest.NoNAT, "--publisher-key-file", filepath.Join(directory, "publisher.key"))
	full, public := addNode(netnstest.NoNAT, "--group-count=128"), addNode(netnstest.NoNAT)
	for range 5 {
		addNode(netnstest.PortRestrictedNAT, "--group-count=48")
	}
	members := nodes[3:]
	for _, bootstrap := range []*hostedNode{full, public} {
		requireSuccess(t, "network", "add-bootstrap", "--network", networkFile, "--public-key", bootstrap.PublicKey, "--address", bootstrap.host.Address.String()+":7594")
	}
	for _, started := range nodes {
		started.stop = startBackground(t, started.host.NewCommand(executable, "node", "--data-dir", started.directory).Args...)
	}
	for _, member := range members {
		member.waitForCondition(t, "member has a relay and is connected to every node", func(status node.Status) bool {
			return status.Reachability == transport.ReachabilityRelayed && status.PeerCount >= len(nodes)-1
		})
	}

	data := make([]byte, 1_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	inputPath, outputPath := filepath.Join(directory, "input"), filepath.Join(directory, "output")
	require.NoError(t, os.WriteFile(inputPath, data, 0o600))
	encoded := strings.TrimSpace(string(runInHost(t, publisher.host,
		"publish", inputPath, "--api", defaultAPIURL, "--token-file", filepath.Join(publisher.directory, "api-token"))))
	reference, err := round.ParseReference(encoded)
	require.NoError(t, err)
	for _, member := range members {
		member.waitForAcceptance(t, reference.Round.Number)
	}

	publisher.stop()
	full.stop()
	for _, member := range members {
		member.waitForCondition(t, "member relays through the public member", func(status node.Status) bool {
			return slices.ContainsFunc(status.Addresses, func(address string) bool { return strings.HasPrefix(address, "/ip4/"+public.host.Address.String()+"/") })
		})
	}
	runInHost(t, internet.AddHost(netnstest.PortRestrictedNAT), "fetch", encoded, "--network", networkFile, "--output", outputPath)
	fetched, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, fetched))
}

func (n *hostedNode) waitForAcceptance(t *testing.T, number round.Number) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, network, address string) (conn net.Conn, err error) {
		n.host.Enter(func() { conn, err = net.Dial(network, address) })
		return conn, err
	}}}
	devnettest.WaitUntil(t, "member accepts the round", func() bool {
		reply, err := client.Get(fmt.Sprintf("%s/v1/rounds/%d", defaultAPIURL, number))
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		var verdict struct{ Status string }
		return json.NewDecoder(reply.Body).Decode(&verdict) == nil && verdict.Status == "accepted"
	})
}
