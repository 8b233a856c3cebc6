package confirmation_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// filteredMachine passes only the messages that isPassed accepts.
type filteredMachine struct {
	*protocol.Machine
	isPassed func(core.MessageReceived) bool
}

func (m filteredMachine) Step(clock core.Clock, event core.Event) []core.Action {
	if received, isMessage := event.(core.MessageReceived); isMessage && !m.isPassed(received) {
		event = core.TimerExpired{}
	}
	return m.Machine.Step(clock, event)
}

func TestChunksDroppedBeforeTheHeaderAreSentAgain(t *testing.T) {
	for name, headerDelay := range map[string]time.Duration{"full buffer": time.Second, "expired buffer": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			network := protocoltest.NewNetwork(t, 4, 0)
			member := network.Members[0]
			var delayed []core.MessageReceived
			isDelaying, backfilledCount := false, 0
			member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
				return filteredMachine{machine, func(received core.MessageReceived) bool {
					switch message := received.Message.(type) {
					case *wire.Chunk:
						if message.RequestId != 0 {
							backfilledCount++
						}
					case *wire.Ping, *wire.Pong:
					default:
						if isDelaying {
							delayed = append(delayed, received)
							return false
						}
					}
					return true
				}}
			}
			network.Run(warmUpTime)
			isDelaying = true
			header, err := network.Release(48)
			require.NoError(t, err)
			network.Run(headerDelay)
			isDelaying = false
			require.NotEmpty(t, delayed)
			for _, received := range delayed {
				member.Inject(received)
			}
			require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return member.HasAccepted(header.ID) }))
			require.Zero(t, backfilledCount, "the live round stalled")
		})
	}
}

// Nobody gets the header before the publisher has sent its chunks to the full-custody node and stopped.
func TestChunksThatOvertakeTheHeaderNeedNoLivePublisher(t *testing.T) {
	isRebuilt := func(areChunksDelayed bool) bool {
		network := protocoltest.NewNetwork(t, 0, 1, func(options *engine.Options) { options.Design = core.DesignPull })
		hub, isDelaying := network.FullNodes[0], false
		var delayed []core.MessageReceived
		hub.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			return filteredMachine{machine, func(received core.MessageReceived) bool {
				_, isChunk := received.Message.(*wire.Chunk)
				isDelayed := isDelaying && (!isChunk || areChunksDelayed)
				if isDelayed {
					delayed = append(delayed, received)
				}
				return !isDelayed
			}}
		}
		network.Run(warmUpTime)
		isDelaying = true
		header, err := network.Release(4)
		require.NoError(t, err)
		network.Run(time.Second)
		network.Publisher.Kill()
		isDelaying = false
		for _, received := range delayed {
			hub.Inject(received)
		}
		return network.RunUntil(2*protocoltest.Interval, func() bool { return protocoltest.ListStoredColumns(hub, header.ID) == round.AllColumns() })
	}
	require.True(t, isRebuilt(true), "the same messages suffice in their original order")
	require.True(t, isRebuilt(false))
}

func TestReconnectingRenewsTheRequestLimitsOnlyAFewTimes(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.Run(warmUpTime)
	header, err := network.Release(1)
	require.NoError(t, err)
	network.Run(2 * time.Second)
	hub, member, declinedCount := network.FullNodes[0], network.Members[0], 0
	member.Shutdown()
	network.Run(time.Second)
	hub.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			sent, _ := action.(core.Send)
			if control, isControl := sent.Message.(*wire.ChunkControl); isControl && sent.Peer == member.ID {
				declinedCount += len(control.Decline)
			}
		}
	}
	request := &wire.ChunkControl{Round: header.Number, HashPrefix: binary.LittleEndian.Uint64(header.Hash[:])}
	for column := range member.Record.Columns.All() {
		request.Request = append(request.Request, uint32(column))
	}
	for range 20 {
		hub.Inject(core.PeerConnected{Peer: member.ID})
		hub.Inject(core.MessageReceived{Peer: member.ID, Message: request})
		network.Run(100 * time.Millisecond)
		hub.Inject(core.PeerDisconnected{Peer: member.ID})
	}
	require.Equal(t, 16*len(request.Request), declinedCount)
}

func TestChunksThatOvertakeTheHeaderOutliveThePublishersConnection(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 1, func(options *engine.Options) { options.Design = core.DesignPull })
	hub, isDropping := network.FullNodes[0], false
	hub.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return filteredMachine{machine, func(received core.MessageReceived) bool {
			_, isChunk := received.Message.(*wire.Chunk)
			return !isDropping || isChunk
		}}
	}
	network.Run(warmUpTime)
	isDropping = true
	header, err := network.Release(4)
	require.NoError(t, err)
	network.Run(time.Second)
	network.Publisher.Shutdown()
	network.Run(time.Second)
	require.Nil(t, hub.Machine.Peers.Get(network.Publisher.ID))
	isDropping = false
	hub.Inject(core.MessageReceived{Peer: network.Members[0].ID, Message: &wire.HeaderPush{Header: header.Encode()}})
	require.True(t, network.RunUntil(2*protocoltest.Interval, func() bool { return protocoltest.ListStoredColumns(hub, header.ID) == round.AllColumns() }))
}
