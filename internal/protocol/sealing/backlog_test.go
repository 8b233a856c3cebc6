package sealing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/seal"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// newSealedChain returns a network whose nodes store roundCount accepted and sealed rounds without rows.
func newSealedChain(t *testing.T, roundCount int) *protocoltest.Network {
	t.Parallel()
	network := protocoltest.NewNetwork(t, 2, 1)
	network.Run(time.Millisecond)
	key := network.Publisher.Machine.Config.PublisherPrivateKey
	protocoltest.KillAll(network.Nodes...)
	for range roundCount {
		header := network.AppendRound(0).Header
		signed := seal.Sign(network.GetParameters(), key, header.ID, false)
		for _, node := range network.Nodes {
			require.NoError(t, node.Store.Commit(store.Batch{Header: header, Seal: signed[:], Verdict: &store.Verdict{}}))
		}
	}
	for _, node := range network.Nodes[1:] {
		node.Start()
	}
	return network
}

func countSeals(node *engine.Node, headers []*round.Header) (count int) {
	for _, header := range headers {
		if _, err := node.Store.ReadSeal(header.ID); err == nil {
			count++
		}
	}
	return count
}

func waitUntilComplete(t *testing.T, network *protocoltest.Network, node *engine.Node) {
	t.Helper()
	for range 600 {
		if network.Run(time.Second); node.Machine.Backfill.GetStatus().MissingColumnCount == 0 {
			return
		}
	}
	require.Fail(t, "the backfill is incomplete after 10 minutes")
}

func TestBackfillIsCompleteOnlyWithEverySeal(t *testing.T) {
	network := newSealedChain(t, 6000)
	joiner := network.StartMember(custody.MinGroupCount)
	waitUntilComplete(t, network, joiner)
	require.Equal(t, len(network.Headers), countSeals(joiner, network.Headers))
}

func TestRestartContinuesTheBackfillOfSeals(t *testing.T) {
	network := newSealedChain(t, 2000)
	joiner := network.StartMember(custody.MinGroupCount)
	require.True(t, network.RunUntil(time.Minute, func() bool {
		_, err := joiner.Store.ReadHeader(network.Headers[0].ID)
		return err == nil
	}))
	protocoltest.RestartWithDisk(joiner, joiner.Store)
	require.Less(t, countSeals(joiner, network.Headers), len(network.Headers)/2)
	waitUntilComplete(t, network, joiner)
	require.Equal(t, len(network.Headers), countSeals(joiner, network.Headers))
}

func TestSealsAreRequestedAgainAfterALongOutageOfAllPeers(t *testing.T) {
	network := newSealedChain(t, 2000)
	joiner := network.StartMember(custody.MinGroupCount)
	require.True(t, network.RunUntil(time.Minute, func() bool {
		_, err := joiner.Store.ReadHeader(network.Headers[0].ID)
		return err == nil
	}))
	protocoltest.SetPartition(1, joiner)
	network.Run(15 * time.Minute)
	require.Less(t, countSeals(joiner, network.Headers), len(network.Headers))
	protocoltest.SetPartition(0, joiner)
	network.Run(15 * time.Minute)
	require.Equal(t, len(network.Headers), countSeals(joiner, network.Headers))
}
