package behavior_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// output summarizes the actions of one node.
type output struct {
	columns                            round.ColumnSet
	recipients                         map[identity.NodeID]bool
	validChunkCount, invalidChunkCount int
	messageCounts                      map[string]int
}

// runRound releases one round in a network whose node at index is wrapped.
// changes apply to every node first.
func runRound(t *testing.T, index int, duration time.Duration, wrap func(*engine.Engine, *protocol.Machine) protocol.Stepper,
	changes ...func(*engine.Node),
) (*engine.Engine, *output) {
	options := engine.NewOptions(1)
	options.Design = core.DesignForest
	network, err := engine.NewNetwork(options, 32, 2)
	require.NoError(t, err)
	sent := &output{recipients: map[identity.NodeID]bool{}, messageCounts: map[string]int{}}
	for _, change := range changes {
		for _, node := range network.Nodes {
			change(node)
		}
	}
	node := network.Nodes[index]
	node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return wrap(network, machine) }
	node.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			switch action := action.(type) {
			case core.Send:
				sent.messageCounts[wire.GetTypeName(action.Message)]++
			case core.SendChunk:
				sent.columns.Add(action.Chunk.Chunk().Column)
				sent.recipients[action.Peer] = true
				if network.IsReleasedData(action.Chunk.Chunk()) {
					sent.validChunkCount++
				} else {
					sent.invalidChunkCount++
				}
			}
		}
	}
	network.Run(4 * time.Second)
	_, err = network.Release(2)
	require.NoError(t, err)
	network.Run(duration)
	return network, sent
}

func TestMemberBehaviors(t *testing.T) {
	outputs := map[scenario.Behavior]*output{}
	for _, name := range []scenario.Behavior{scenario.BehaviorHonest, scenario.BehaviorCorrupt, scenario.BehaviorStall, scenario.BehaviorSilent} {
		_, outputs[name] = runRound(t, 10, 2*time.Second, func(_ *engine.Engine, machine *protocol.Machine) protocol.Stepper {
			return behavior.WrapMember(machine, name)
		})
	}
	honest, corrupt, stall, silent := outputs[scenario.BehaviorHonest], outputs[scenario.BehaviorCorrupt], outputs[scenario.BehaviorStall], outputs[scenario.BehaviorSilent]
	require.Positive(t, honest.validChunkCount)
	require.Zero(t, honest.invalidChunkCount)
	require.Positive(t, corrupt.invalidChunkCount)
	require.Zero(t, corrupt.validChunkCount)
	require.Empty(t, stall.recipients)
	require.Positive(t, stall.messageCounts["ChunkControl"])
	require.Empty(t, silent.recipients)
	require.Zero(t, silent.messageCounts["ChunkControl"])
}

// requestDropper is a member that ignores read requests, and so never bans a flooder.
type requestDropper struct{ *protocol.Machine }

func (d requestDropper) Step(clock core.Clock, event core.Event) []core.Action {
	if received, ok := event.(core.MessageReceived); ok {
		switch message := received.Message.(type) {
		case *wire.ColumnsRequest:
			event = core.TimerExpired{}
		case *wire.HeadersRequest:
			if message.RoundCount == wire.MaxRoundsPerRequest {
				event = core.TimerExpired{}
			}
		}
	}
	return d.Machine.Step(clock, event)
}

func TestFlooderSendsRequestsUntilItIsBanned(t *testing.T) {
	const flooderIndex = 10
	wrapFlooder := func(_ *engine.Engine, machine *protocol.Machine) protocol.Stepper {
		return behavior.WrapMember(machine, scenario.BehaviorFlood)
	}
	_, honest := runRound(t, flooderIndex, 2*time.Second, func(_ *engine.Engine, machine *protocol.Machine) protocol.Stepper { return machine })
	_, flood := runRound(t, flooderIndex, 2*time.Second, wrapFlooder, func(node *engine.Node) {
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return requestDropper{machine} }
	})
	require.Greater(t, flood.messageCounts["ColumnsRequest"], 1000+honest.messageCounts["ColumnsRequest"])

	network, _ := runRound(t, flooderIndex, 2*time.Second, wrapFlooder)
	for _, node := range network.Nodes {
		require.Nil(t, node.Machine.Peers.Get(network.Nodes[flooderIndex].ID))
	}
	require.True(t, network.Nodes[1].Machine.Peers.IsBanned(network.Nodes[flooderIndex].ID))
}

func runRestrictedRound(t *testing.T, planned scenario.Round) (*engine.Engine, *output) {
	var disclosed round.ColumnSet
	planned.Number = 1
	network, sent := runRound(t, scenario.PublisherIndex, 20*time.Second, func(network *engine.Engine, machine *protocol.Machine) protocol.Stepper {
		restriction := behavior.Restriction{Round: planned}
		for _, index := range planned.Recipients {
			restriction.RecipientIDs = append(restriction.RecipientIDs, network.Nodes[index].ID)
		}
		return behavior.WrapPublisher(machine, []behavior.Restriction{restriction}, func(id round.ID, column int) {
			require.NotZero(t, id.Hash)
			disclosed.Add(column)
		})
	})
	require.Equal(t, sent.columns, disclosed)
	return network, sent
}

func TestPublisherReleasesChosenColumnsToChosenNodes(t *testing.T) {
	upperHalf := round.ColumnSet{0, ^uint64(0)}
	network, sent := runRestrictedRound(t, scenario.Round{Behavior: scenario.ReleaseWithhold, Columns: upperHalf, ColumnLimit: 64, Recipients: []int{1}})
	require.Equal(t, upperHalf, sent.columns)
	require.Equal(t, map[identity.NodeID]bool{network.Nodes[1].ID: true}, sent.recipients)
}

func TestSelectivePublisherStopsAtItsLimit(t *testing.T) {
	_, sent := runRestrictedRound(t, scenario.Round{Behavior: scenario.ReleaseSelective, Columns: round.AllColumns(), ColumnLimit: 63})
	require.Equal(t, 63, sent.columns.Len())
}

func TestRevealedRoundIsAccepted(t *testing.T) {
	network, _ := runRestrictedRound(t, scenario.Round{Behavior: scenario.ReleaseWithhold, RevealAfter: 3 * time.Second})
	for _, node := range network.Nodes {
		require.True(t, node.HasAccepted(network.GetNewestID()), node.Index)
	}
}

func TestOverclaimerAdvertisesAnUplinkThatItLacks(t *testing.T) {
	network, _ := runRound(t, 10, 10*time.Second, func(_ *engine.Engine, machine *protocol.Machine) protocol.Stepper {
		return behavior.WrapMember(machine, scenario.BehaviorOverclaim)
	}, func(node *engine.Node) {
		node.Kill()
		node.IsLinkUncapped = true
		node.Start()
	})
	require.EqualValues(t, 1e9, network.Nodes[11].Machine.Directory.GetRecord(network.Nodes[10].ID).UplinkBitsPerSecond)
}

func TestLiarSignsAReceiptForAWithheldRound(t *testing.T) {
	withholdAll := func(node *engine.Node) {
		if node.IsPublisher {
			node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
				return behavior.WrapPublisher(machine, []behavior.Restriction{{Round: scenario.Round{Number: 1, Behavior: scenario.ReleaseWithhold}}}, nil)
			}
		}
	}
	_, sent := runRound(t, 10, 2*time.Second, func(_ *engine.Engine, machine *protocol.Machine) protocol.Stepper {
		return behavior.WrapMember(machine, scenario.BehaviorLie)
	}, withholdAll)
	require.Equal(t, 1, sent.messageCounts["Receipt"])
	require.Positive(t, sent.messageCounts["VoterState"])
}
