package sealing_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/overlay"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
	"github.com/cobalt-relay/colonnade/internal/protocol/sealing"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

const (
	benchmarkMemberCount, benchmarkHubCount = 50_000, 40
	// A hub forwards about benchmarkBatchCount attestations at a time.
	benchmarkBatchCount = 64
)

// benchmarkNetwork holds the identities of a publisher, the hubs and the members, in this order, and one round.
type benchmarkNetwork struct {
	keys    []ed25519.PrivateKey
	records []*membership.Record
	file    *network.File
	initial core.InitialState
	header  *round.Header
	// attestations are those of all nodes but the publisher.
	attestations []seal.Attestation
}

func newBenchmarkNetwork(b *testing.B) *benchmarkNetwork {
	n := &benchmarkNetwork{header: &round.Header{ID: round.ID{Number: 1}, Term: round.Term{Nonce: round.NewSealingNonce(1)}}}
	var members []membership.Member
	for index := range 1 + benchmarkHubCount + benchmarkMemberCount {
		key, groupCount := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(index))), custody.MinGroupCount
		if index <= benchmarkHubCount {
			groupCount = round.ColumnCount
		}
		record := membership.NewRecord(identity.GetPublicKey(key), nil, 0, custody.NewHistory(groupCount))
		n.keys, n.records, members = append(n.keys, key), append(n.records, record), append(members, membership.Member{NodeID: record.NodeID})
		if record.IsPublisher = index == 0; !record.IsPublisher {
			tagKey := seal.DeriveMemberTagKey(round.Hash{}, key, n.records[0].PublicKey)
			n.attestations = append(n.attestations, seal.SignAttestation(key, tagKey, round.Hash{}, n.header.ID, record.Columns))
		}
	}
	registry, err := membership.SignRegistry(n.keys[0], round.Hash{}, 1, members)
	require.NoError(b, err)
	n.file = &network.File{Parameters: round.Parameters{PublisherKey: n.records[0].PublicKey, Interval: time.Hour}, StakePerGroup: 1}
	n.initial = core.InitialState{Directory: membership.NewDirectory(n.records), Registry: registry, Custody: custody.NewHistory(round.ColumnCount)}
	return n
}

// benchmarkNode runs a sealing component and its jobs on the calling goroutine.
type benchmarkNode struct {
	context     *core.Context
	resources   core.Resources
	now         time.Duration
	longestStep time.Duration
	sealCount   int
}

func (n *benchmarkNetwork) startNode(index int, peers []*membership.Record) *benchmarkNode {
	config := &core.Config{Parameters: n.file.Parameters, Network: n.file, PrivateKey: n.keys[index], NodeID: n.records[index].NodeID, CoreCount: 8}
	if index == 0 {
		config.IsPublisher, config.PublisherPrivateKey = true, n.keys[0]
	}
	context := core.NewContext(config, n.initial)
	table := rounds.NewTable(context, headers.NewSyncer(context, n.initial), nil)
	context.AddComponents(sealing.NewService(context, upload.NewScheduler(context), overlay.NewOverlay(context), table, nil))
	node := &benchmarkNode{context: context, resources: core.Resources{Store: storetest.NewMemory()}}
	node.step(core.Started{})
	for _, peer := range peers {
		node.step(core.PeerConnected{Peer: peer.NodeID})
	}
	return node
}

func (n *benchmarkNode) step(event core.Event) {
	startedAt := time.Now()
	actions := slices.Clone(n.context.Step(core.Clock{Now: n.now}, event))
	n.longestStep = max(n.longestStep, time.Since(startedAt))
	for _, action := range actions {
		switch action := action.(type) {
		case core.RunJob:
			action.Job.Run(n.resources)
			n.step(core.JobFinished{ID: action.ID})
		case core.Send:
			if _, isSeal := action.Message.(*wire.Seals); isSeal {
				n.sealCount++
			}
		}
	}
}

func (n *benchmarkNode) advanceTime(delay time.Duration) {
	n.now += delay
	n.step(core.TimerExpired{})
}

// encodeFrames returns messages with the first entryBytes of batchCount attestations each.
func (n *benchmarkNetwork) encodeFrames(b *testing.B, attestations []seal.Attestation, batchCount, entryBytes int) (frames [][]byte) {
	for batch := range slices.Chunk(attestations, batchCount) {
		message := &wire.Attestations{Round: n.header.Number, HeaderHash: n.header.Hash[:]}
		for _, attestation := range batch {
			message.Attestations = append(message.Attestations, attestation[:entryBytes]...)
		}
		if entryBytes == seal.ShortAttestationBytes {
			message.Attestations, message.ShortAttestations = nil, message.Attestations
		}
		frame, err := wire.AppendMessage(nil, message)
		require.NoError(b, err)
		frames = append(frames, frame)
	}
	return frames
}

func (n *benchmarkNode) receiveFrame(b *testing.B, sender *membership.Record, frame []byte) {
	message, err := wire.Decode(frame)
	require.NoError(b, err)
	n.step(core.MessageReceived{Peer: sender.NodeID, Message: message})
}

// BenchmarkSealing measures one round among 50,000 members, without the sockets and the voters' receipts.
func BenchmarkSealing(b *testing.B) {
	n := newBenchmarkNetwork(b)
	hubs, frames := n.records[1:1+benchmarkHubCount], n.encodeFrames(b, n.attestations, benchmarkBatchCount, seal.ShortAttestationBytes)
	b.Run("derive keys", func(b *testing.B) {
		for b.Loop() {
			n.startNode(0, nil).advanceTime(2 * time.Second)
		}
	})
	for name, uptime := range map[string]time.Duration{"publisher": 2 * time.Second, "publisher without keys": 0} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				publisher := n.startNode(0, hubs)
				publisher.advanceTime(uptime)
				publisher.longestStep, publisher.context.NewestHeader = 0, n.header
				b.StartTimer()
				publisher.step(core.HeaderVerified{Header: n.header})
				for index, frame := range frames {
					for path := range 2 {
						publisher.receiveFrame(b, hubs[(index+path)%len(hubs)], frame)
					}
				}
				require.Equal(b, len(hubs), publisher.sealCount)
				b.ReportMetric(publisher.longestStep.Seconds()*1e3, "ms/longest-step")
			}
		})
	}
	childCount := 2 * benchmarkMemberCount / benchmarkHubCount
	children, childFrames := n.records[1+benchmarkHubCount:][:childCount], n.encodeFrames(b, n.attestations[benchmarkHubCount:][:childCount], 1, seal.AttestationBytes)
	b.Run("hub", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			hub := n.startNode(1, slices.Concat(n.records[:1], children))
			b.StartTimer()
			hub.step(core.HeaderVerified{Header: n.header})
			for index, frame := range childFrames {
				hub.now += 4 * time.Millisecond / benchmarkBatchCount
				hub.receiveFrame(b, children[index], frame)
			}
			hub.advanceTime(time.Second)
		}
	})
}
