package gossip

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	testTimeout = 30 * time.Second
	testColumn  = 5
)

var publisherKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

type testNode struct {
	*Service
	publicKey ed25519.PublicKey
}

func startNode(t *testing.T, columns ...int) testNode {
	t.Helper()
	return startNodeWithRegistry(t, func(identity.NodeID) bool { return true }, columns...)
}

func startNodeWithRegistry(t *testing.T, isMember func(identity.NodeID) bool, columns ...int) testNode {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	network, err := transport.Open(transport.Options{PrivateKey: privateKey, ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	parameters := round.Parameters{PublisherKey: publisherKey.Public().(ed25519.PublicKey), MaxRows: 8}
	service, err := Start(network, Options{Parameters: parameters, Codec: codec, IsMember: isMember})
	require.NoError(t, err)
	t.Cleanup(func() {
		service.Close()
		require.NoError(t, network.Close())
	})
	var columnSet round.ColumnSet
	for _, column := range columns {
		columnSet.Add(column)
	}
	require.True(t, service.Perform(core.JoinTopics{Columns: columnSet}))
	return testNode{Service: service, publicKey: publicKey}
}

// connectTo waits until n knows that subscriber has joined testColumn.
func (n testNode) connectTo(t *testing.T, subscriber testNode) {
	t.Helper()
	n.network.Perform(core.Dial{Peer: subscriber.network.GetNodeID(), PublicKey: subscriber.publicKey, Addresses: subscriber.network.GetAddresses()})
	require.Eventually(t, func() bool {
		return slices.Contains(n.topics[testColumn].ListPeers(), subscriber.network.GetHost().ID())
	}, testTimeout, 5*time.Millisecond)
}

func waitForEvent[T core.Event](t *testing.T, n testNode) T {
	t.Helper()
	for timeout := time.After(testTimeout); ; {
		select {
		case <-n.network.Ready():
			event := n.network.NextEvent()
			if expected, isExpected := event.(T); isExpected {
				return expected
			}
			require.IsNotType(t, core.ColumnGossiped{}, event)
		case <-timeout:
			t.Fatalf("no %T within %s", *new(T), testTimeout)
		}
	}
}

func buildRound(t testing.TB, key ed25519.PrivateKey, number round.Number) commitmenttest.Round {
	t.Helper()
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	return commitmenttest.BuildRound(t, codec, key, round.Hash{}, round.ID{Number: number - 1}, commitmenttest.GeneratePayload(byte(number), 300_000))
}

func newGossipAction(built commitmenttest.Round, column int) core.GossipColumn {
	whole := built.Columns[column]
	return core.GossipColumn{Header: built.Header, Chunks: []commitment.VerifiedChunk{
		whole.Slice(round.RowRange{Count: 1}), whole.Slice(round.RowRange{First: 1, Count: built.Header.RowCount() - 1}),
	}}
}

func TestColumnIsVerifiedAndForwarded(t *testing.T) {
	publisher, middle, last := startNode(t), startNode(t, testColumn), startNode(t, testColumn)
	publisher.connectTo(t, middle)
	middle.connectTo(t, last)
	// The heartbeat that builds the mesh runs every 700 ms.
	time.Sleep(2 * time.Second)
	built := buildRound(t, publisherKey, 1)
	publisher.Perform(newGossipAction(built, testColumn+1))
	publisher.Perform(newGossipAction(built, testColumn))
	for _, subscriber := range []testNode{middle, last} {
		gossiped := waitForEvent[core.ColumnGossiped](t, subscriber)
		require.Equal(t, built.Header.ID, gossiped.Header.ID)
		require.Equal(t, built.Columns[testColumn], gossiped.Column)
	}
}

func TestMessagesOfNonMembersAreDropped(t *testing.T) {
	client, member := startNode(t), startNode(t)
	node := startNodeWithRegistry(t, func(id identity.NodeID) bool { return id == member.network.GetNodeID() }, testColumn)
	client.connectTo(t, node)
	dropped, expected := buildRound(t, publisherKey, 1), buildRound(t, publisherKey, 2)
	client.Perform(newGossipAction(dropped, testColumn))
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(node.network.GetStatus().Traffic)), func(traffic transport.Traffic) bool {
			return traffic.ReceivedBytes > uint64(len(dropped.Columns[testColumn].Chunk().Data))
		})
	}, testTimeout, 5*time.Millisecond)
	member.connectTo(t, node)
	member.Perform(newGossipAction(expected, testColumn))
	require.Equal(t, expected.Header.Number, waitForEvent[core.ColumnGossiped](t, node).Header.Number)
}

// The router frees a peer's entry only if the version of its stream has extensions.
func TestOnlyVersionsWhosePeerStateIsFreedAreServed(t *testing.T) {
	served := startNode(t, testColumn).network.GetHost().Mux().Protocols()
	for _, version := range pubsub.GossipSubDefaultProtocols {
		require.Equal(t, pubsub.GossipSubDefaultFeatures(pubsub.GossipSubFeatureExtensions, version), slices.Contains(served, version), version)
	}
}

func TestInvalidMessageDisconnectsSender(t *testing.T) {
	encode := func(built commitmenttest.Round, column int) []byte {
		encoded, err := encodeMessage(newGossipAction(built, column))
		require.NoError(t, err)
		return encoded
	}
	built := buildRound(t, publisherKey, 1)
	corrupt := encode(built, testColumn)
	corrupt[len(corrupt)/2] ^= 1
	otherKey := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	for name, message := range map[string][]byte{
		"corrupt cell": corrupt, "other column": encode(built, testColumn+1), "truncated": {255, 0, 0, 0, 1},
		"other key": encode(buildRound(t, otherKey, 1), testColumn), "short column": encode(built, testColumn)[:len(corrupt)-1],
	} {
		t.Run(name, func(t *testing.T) {
			sender, victim := startNode(t), startNode(t, testColumn)
			sender.connectTo(t, victim)
			waitForEvent[core.PeerConnected](t, victim)
			require.NoError(t, sender.topics[testColumn].Publish(t.Context(), message))
			waitForEvent[core.PeerDisconnected](t, victim)
		})
	}
}

func TestOldRoundsAreNotRecent(t *testing.T) {
	node := startNode(t)
	for _, step := range []struct {
		number   round.Number
		isRecent bool
	}{{maxRoundLag + 2, true}, {2, true}, {1, false}} {
		_, isRecent, err := node.verifyHeader(buildRound(t, publisherKey, step.number).Header.Encode())
		require.NoError(t, err)
		require.Equal(t, step.isRecent, isRecent, step.number)
	}
}

func TestIncompleteColumnIsNotPublished(t *testing.T) {
	action := newGossipAction(buildRound(t, publisherKey, 1), testColumn)
	for _, chunks := range [][]commitment.VerifiedChunk{nil, action.Chunks[:1], action.Chunks[1:]} {
		_, err := encodeMessage(core.GossipColumn{Header: action.Header, Chunks: chunks})
		require.Error(t, err)
	}
}

func FuzzSplitMessage(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 2, 3})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if header, data, err := splitMessage(encoded); err == nil {
			require.Equal(t, len(encoded), 4+len(header)+len(data))
		}
	})
}
