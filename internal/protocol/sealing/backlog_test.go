package sealing_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// storeChainWithoutSeals stores roundCount certified rounds without rows on all nodes, which it leaves
// stopped. addSeals stores their seals on all but the returned member.
func storeChainWithoutSeals(t *testing.T, roundCount int) (network *protocoltest.Network, member *engine.Node, addSeals func()) {
	t.Parallel()
	network = protocoltest.NewNetwork(t, 2, 1)
	network.Run(time.Millisecond)
	key := network.Publisher.Machine.Config.PublisherPrivateKey
	protocoltest.KillAll(network.Nodes...)
	for range roundCount {
		header := network.AppendRound(0).Header
		for _, node := range network.Nodes {
			require.NoError(t, node.Store.Commit(store.Batch{Header: header, Certificate: []byte{1}}))
		}
	}
	for _, node := range network.Nodes {
		require.NoError(t, node.Store.WriteState("joined-round", binary.BigEndian.AppendUint64(nil, uint64(roundCount+1))))
	}
	return network, network.Members[0], func() {
		for _, header := range network.Headers {
			signed := seal.Sign(network.GetParameters(), key, header.ID, false)
			for _, node := range []*engine.Node{network.FullNodes[0], network.Members[1]} {
				require.NoError(t, node.Store.Commit(store.Batch{Header: header, Seal: signed[:]}))
			}
		}
	}
}

func startAllButThePublisher(network *protocoltest.Network) {
	for _, node := range network.Nodes[1:] {
		node.Start()
	}
}

func countSeals(node *engine.Node, headers []*round.Header) (count int) {
	for _, header := range headers {
		if _, err := node.Store.ReadSeal(header.ID); err == nil {
			count++
		}
	}
	return count
}

// The chain has more rounds than a node seeks at one time.
func TestBackfillIsCompleteOnlyWithEverySeal(t *testing.T) {
	network, member, addSeals := storeChainWithoutSeals(t, 4500)
	addSeals()
	startAllButThePublisher(network)
	for network.Run(time.Second); member.Machine.Backfill.GetStatus().MissingColumnCount > 0; network.Run(time.Second) {
		require.Less(t, network.Now(), 2*time.Minute)
	}
	require.Equal(t, len(network.Headers), countSeals(member, network.Headers))
}

func TestSealsThatNoPeerHadAreRequestedAgain(t *testing.T) {
	network, member, addSeals := storeChainWithoutSeals(t, 40)
	startAllButThePublisher(network)
	network.Run(5 * protocoltest.Interval)
	require.False(t, member.Machine.Sealing.IsBackfilling())
	addSeals()
	network.Run(16 * protocoltest.Interval)
	require.Equal(t, len(network.Headers), countSeals(member, network.Headers))
}

func TestNodeWithoutPeersStaysIncompleteWithoutSeals(t *testing.T) {
	network, member, _ := storeChainWithoutSeals(t, 40)
	member.Start()
	network.Run(5 * protocoltest.Interval)
	require.True(t, member.Machine.Sealing.IsBackfilling())
}

// A checkpoint counts only sealed rounds, so these seals exist although no peer supplies them.
func TestNodeStaysIncompleteWithoutTheSealsOfCountedRounds(t *testing.T) {
	network, member, addSeals := storeChainWithoutSeals(t, 40)
	startAllButThePublisher(network)
	network.Run(time.Millisecond)
	last := network.Headers[len(network.Headers)-1]
	contents := checkpoint.Contents{Term: last.Term, Round: last.ID, FirstRound: 1, FirstSealedRound: 1}
	member.Machine.Proof = &checkpoint.Proof{Checkpoint: &checkpoint.Checkpoint{Contents: contents}}
	member.Machine.Proof.Committee = network.Registry.GetCommittee()
	require.False(t, network.RunUntil(20*protocoltest.Interval, func() bool { return !member.Machine.Sealing.IsBackfilling() }))
	addSeals()
	require.True(t, network.RunUntil(18*protocoltest.Interval, func() bool { return !member.Machine.Sealing.IsBackfilling() }))
	require.Equal(t, len(network.Headers), countSeals(member, network.Headers))
}
