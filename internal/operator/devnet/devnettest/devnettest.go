// Package devnettest runs a small network inside a test's process, on real files. Its sockets are
// in memory within memnet.Test, and on the loopback interface otherwise.
package devnettest

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// Timeout bounds every wait. It is far above any expected duration.
const Timeout = 2 * time.Minute

const pollInterval = 25 * time.Millisecond

// Network is a provisioned network. Its nodes are stopped when the test ends.
type Network struct {
	devnet.Manifest
	t testing.TB
}

// Create provisions a sha256 network with a round every second, and starts no node.
func Create(t testing.TB, fullCount, memberCount int) *Network {
	return CreateLayout(t, devnet.Layout{
		FullCount: fullCount, MemberCount: memberCount, Scheme: "sha256", Interval: time.Second, Retention: network.DefaultRetention, MaxRows: 16,
	})
}

// CreateLayout is Create for any layout.
func CreateLayout(t testing.TB, layout devnet.Layout) *Network {
	portLocks := devnet.PortLocks{}
	t.Cleanup(portLocks.Release)
	manifest, _, err := devnet.Prepare(t.TempDir(), layout, portLocks)
	require.NoError(t, err)
	if virtual := memnet.Get(t); virtual != nil {
		for _, described := range manifest.Nodes {
			virtual.ReserveAddress(strings.TrimPrefix(described.APIURL, "http://"))
		}
	}
	return &Network{Manifest: manifest, t: t}
}

// ReserveAddress returns a free loopback IP:PORT that no other test gets until t ends.
func ReserveAddress(t testing.TB) string {
	return Create(t, 0, 0).GetOptions(0).Config.APIAddress
}

// GetOptions returns the options with which a node would run as a process.
func (n *Network) GetOptions(index int) node.Options {
	config, err := node.LoadConfig(n.Nodes[index].DataDirectory)
	require.NoError(n.t, err)
	options := node.Options{DataDirectory: n.Nodes[index].DataDirectory, Config: config}
	if virtual := memnet.Get(n.t); virtual != nil {
		options.Sockets = virtual
	}
	return options
}

// StartNode runs a node until stop is called or the test ends.
func (n *Network) StartNode(options node.Options) (running *daemon.Daemon, stop func()) {
	return StartNode(n.t, options)
}

// StartNode is Network.StartNode for any data directory. It calls LaunchNewChain.
func StartNode(t testing.TB, options node.Options) (running *daemon.Daemon, stop func()) {
	running, err := daemon.Open(options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- running.Run(ctx) }()
	go LaunchNewChain(ctx, running)
	stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return running, stop
}

// LaunchNewChain confirms the launch of a publisher that knows no round, once all voters have answered it.
// It signs no update. It returns when ctx ends or a publisher is active, and at once for any other node.
func LaunchNewChain(ctx context.Context, running *daemon.Daemon) {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		status, err := running.GetPublisherStatus(ctx)
		if err != nil || status.State != election.StateElecting {
			return
		}
		if pending := status.PendingLaunch; pending != nil && pending.NewestRound == 0 && len(pending.SilentVoters) == 0 {
			_ = running.Inject(ctx, election.LaunchConfirmed{}) // Inject fails only on a stopping node.
		}
	}
}

// StartAll starts every node and returns their stop functions.
func (n *Network) StartAll() []func() {
	stops := make([]func(), len(n.Nodes))
	for index := range n.Nodes {
		_, stops[index] = n.StartNode(n.GetOptions(index))
	}
	return stops
}

// Publish publishes byteCount bytes that depend only on byteCount, once the publisher has a term.
func (n *Network) Publish(byteCount int) ([]byte, api.Publication) {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(byteCount), byte(byteCount >> 8), byte(byteCount >> 16)}).Read(data) // It never fails.
	ctx, cancel := context.WithTimeout(n.t.Context(), Timeout)
	defer cancel()
	WaitUntil(n.t, "the publisher has a term", func() bool { return n.Nodes[0].IsActivePublisher(ctx) })
	var publication api.Publication
	require.NoError(n.t, n.Nodes[0].GetClient().Call(ctx, http.MethodPost, "/v1/data", bytes.NewReader(data), &publication))
	return data, publication
}

// WaitUntil fails the test unless condition becomes true within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// WaitForAcceptance returns a node's verdict once it has accepted the round.
func WaitForAcceptance(t testing.TB, described devnet.Node, number round.Number) (verdict api.Round) {
	t.Helper()
	WaitUntil(t, described.Name+" accepts the round", func() bool {
		verdict, _ = described.GetClient().GetRound(t.Context(), number)
		return verdict.Status == node.VerdictAccepted
	})
	return verdict
}
