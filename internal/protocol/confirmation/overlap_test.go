package confirmation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// restartAtRelease stops six members for two rounds, and starts them at the release of the round that it returns.
func restartAtRelease(t *testing.T, interval time.Duration, rowCount int) (*protocoltest.Network, []*engine.Node, *round.Header) {
	network := protocoltest.NewNetwork(t, 48, 2, func(options *engine.Options) {
		options.WorkerCount = 1
		options.Parameters.Interval, options.Parameters.MaxRows = interval, rowCount
	})
	network.Run(warmUpTime)
	network.RunRounds(1, 1)
	restarted := network.Members[:6]
	protocoltest.KillAll(restarted...)
	network.RunRounds(2, rowCount)
	for _, member := range restarted {
		member.Start()
	}
	header, err := network.Release(rowCount)
	require.NoError(t, err)
	return network, restarted, header
}

func TestSamplesDoNotWaitForBackfillOnAFastLinkAtAShortInterval(t *testing.T) {
	network, restarted, header := restartAtRelease(t, 2*time.Second, 32)
	network.Run(1200 * time.Millisecond)
	for _, member := range restarted {
		require.False(t, member.Machine.ActiveRounds[header.ID], "member %d has not sampled the round", member.Index)
	}
}

func TestSamplesOfARoundWithoutParentsWaitForItsCustodyToArrive(t *testing.T) {
	network, restarted, header := restartAtRelease(t, time.Second, 64)
	member := restarted[0]
	custodyCount, custodyCountAtFirstSample := 0, -1
	member.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if chunk, isChunk := received.Message.(*wire.Chunk); isChunk && chunk.Round == header.Number &&
			member.Machine.GetCustodyColumns(header.Number).Has(int(chunk.Column)) {
			custodyCount++
		}
		for _, action := range step.Actions {
			sent, _ := action.(core.Send)
			if control, _ := sent.Message.(*wire.ChunkControl); len(control.GetReserve()) > 0 && custodyCountAtFirstSample < 0 {
				custodyCountAtFirstSample = custodyCount
			}
		}
	}
	network.Run(time.Second)
	require.Greater(t, custodyCountAtFirstSample, 64/8)
}

func TestChunksAreRequestedFromAParentThatMayHavePlannedTheRoundBeforeTheSubscription(t *testing.T) {
	network, restarted, header := restartAtRelease(t, protocoltest.Interval, 48)
	type parentChunk struct {
		member int
		parent identity.NodeID
		index  uint32
	}
	var planned, requested []parentChunk
	for _, member := range restarted {
		member.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				if notice, _ := action.(core.Notice); notice.Event == (core.RoundActivated{Header: member.Machine.NewestHeader}) {
					for column := range member.Machine.GetCustodyColumns(header.Number).All() {
						if parent := member.Machine.Overlay.GetParent(column, 0); parent != nil {
							planned = append(planned, parentChunk{member.Index, parent.ID, uint32(column)})
						}
					}
				}
				sent, _ := action.(core.Send)
				control, _ := sent.Message.(*wire.ChunkControl)
				for _, index := range control.GetRequest() {
					requested = append(requested, parentChunk{member.Index, sent.Peer, index})
				}
			}
		}
	}
	network.Run(400 * time.Millisecond)
	require.NotEmpty(t, planned)
	require.Subset(t, requested, planned)
}
