package confirmation_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
)

func TestPublisherSeedsAgainWhatItGaveToAFailedHub(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 3)
	network.Run(warmUpTime)
	failed, plan := network.FullNodes[0], network.Publisher.Machine.Overlay.GetPlan()
	var isRequested [assignment.TreeCount]bool
	unrequestedCount := 0
	network.Publisher.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if control, ok := received.Message.(*wire.ChunkControl); ok {
			for _, index := range control.Request {
				isRequested[assignment.GetTree(int(index%round.ColumnCount), int(index/round.ColumnCount))] = true
			}
		}
		for _, action := range step.Actions {
			if send, ok := action.(core.SendChunk); ok && send.Peer != failed.ID {
				// The chunks of the lowest release shares have left for the hub before it can be suspect.
				tree := assignment.GetTree(send.Chunk.Chunk().Column, send.Chunk.Chunk().Rows.First)
				if plan.GetHub(tree).NodeID == failed.ID && tree.GetReleaseShare() < 0.5 && !isRequested[tree] {
					unrequestedCount++
				}
			}
		}
	}
	failed.Kill()
	requireAccepted(t, releaseRound(t, network, rowCount), network.Members)
	require.Greater(t, unrequestedCount, assignment.TreeCount/2/len(network.FullNodes)/2)
}

func TestStripesAreRequestedBeforeTheRoundStalls(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 0)
	var liveRequestCount atomic.Int64
	for _, member := range network.Members {
		isLive := false
		member.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				if notice, ok := action.(core.Notice); ok {
					if changed, ok := notice.Event.(rounds.PhaseChanged); ok {
						isLive = member.Machine.Rounds.IsLive(changed.Header.ID)
					}
				}
				send, _ := action.(core.Send)
				if _, isRequest := send.Message.(*wire.StripeRequest); isRequest && isLive {
					liveRequestCount.Add(1)
				}
			}
		}
	}
	header, _ := releaseColumns(t, network, round.DataColumnCount)
	require.GreaterOrEqual(t, liveRequestCount.Load(), int64(rowCount))
	network.Run(protocoltest.Interval - confirmationTime)
	requireAccepted(t, header, network.Members)
}

func TestLeavesOfAFailedRelayDoNotWaitForEachOther(t *testing.T) {
	network := protocoltest.NewNetwork(t, 2*memberCount, 2, func(options *engine.Options) {
		options.Parameters.MaxRows, options.Parameters.StripeRows = rowCount, 1
	})
	network.Run(warmUpTime)
	type request struct {
		source *engine.Node
		index  uint32
	}
	failed, survivors := network.Members[:memberCount/4], network.Members[memberCount/4:]
	requests := map[*engine.Node]*[]request{}
	for _, member := range survivors {
		requests[member] = new([]request)
		member.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				send, _ := action.(core.Send)
				if control, ok := send.Message.(*wire.ChunkControl); ok {
					for _, index := range control.Request {
						*requests[member] = append(*requests[member], request{network.GetNode(send.Peer), index})
					}
				}
			}
		}
	}
	protocoltest.KillAll(failed...)
	requireAccepted(t, releaseRound(t, network, rowCount), survivors)
	requestCount, mutualCount := 0, 0
	for member, sent := range requests {
		for _, next := range *sent {
			requestCount++
			if reverse := requests[next.source]; reverse != nil && slices.Contains(*reverse, request{member, next.index}) {
				mutualCount++
			}
		}
	}
	require.Greater(t, requestCount, len(survivors))
	require.Zero(t, mutualCount)
}

const recoveredGroupCount = 12

// custodyRecoverer raises a member's custody in the step after isRecovering is set, as a peer's record does after a wiped disk.
type custodyRecoverer struct {
	*protocol.Machine
	isRecovering bool
}

func (r *custodyRecoverer) Step(clock core.Clock, event core.Event) []core.Action {
	if r.isRecovering {
		r.isRecovering, r.Custody = false, custody.NewHistory(recoveredGroupCount)
		r.Notify(core.CustodyRecovered{})
	}
	return r.Machine.Step(clock, event)
}

func TestLiveRoundFetchesTheCustodyThatANodeRecovers(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	member, recoverer := network.Members[0], &custodyRecoverer{}
	member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		recoverer.Machine = machine
		return recoverer
	}
	network.Run(warmUpTime)
	counts := countReceivedChunks(member)
	header, err := network.Release(rowCount)
	require.NoError(t, err)
	require.True(t, network.RunUntil(time.Second, func() bool { return member.Machine.Rounds.IsLive(header.ID) }))
	recoverer.isRecovering = true
	network.Run(confirmationTime)
	recovered := custody.GetColumns(member.ID, recoveredGroupCount)
	for column := range recovered.All() {
		require.GreaterOrEqual(t, counts[column], rowCount, "column %d", column)
	}
	require.True(t, protocoltest.ListStoredColumns(member, header.ID).Contains(recovered))
}

// listControls returns the control messages that node sends from now on, and their receivers.
func listControls(node *engine.Node) *[]core.Send {
	var sends []core.Send
	node.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if _, isControl := send.Message.(*wire.ChunkControl); isControl {
				sends = append(sends, send)
			}
		}
	}
	return &sends
}

// startDownlinkBoundNetwork returns a warm network in which repairs postpone samples.
func startDownlinkBoundNetwork(t *testing.T) *protocoltest.Network {
	// A round of rowCount rows then takes as long as a full one, and the hubs have their usual share of the uplinks.
	const memberRate, hubRate = 25e6 / 8, 80e6
	network := protocoltest.NewCustomNetwork(t, 2*memberCount, 2, func(index int, node *engine.NodeOptions) {
		if index > 2 {
			node.Link.UplinkBitsPerSecond, node.Link.DownlinkBitsPerSecond = memberRate, memberRate
		} else if index > 0 {
			node.Link.UplinkBitsPerSecond, node.Link.DownlinkBitsPerSecond = hubRate, hubRate
		}
	}, func(options *engine.Options) { options.Parameters.MaxRows, options.Parameters.StripeRows = rowCount, 1 })
	network.Run(warmUpTime)
	return network
}

func TestRepairsPostponeSamplesAndAskNoFurtherFailedPeer(t *testing.T) {
	network := startDownlinkBoundNetwork(t)
	failed, survivors := network.Members[:memberCount/2], network.Members[memberCount/2:]
	var controls []*[]core.Send
	for _, member := range survivors {
		controls = append(controls, listControls(member))
	}
	protocoltest.KillAll(failed...)
	requireAccepted(t, releaseRound(t, network, rowCount), survivors)
	postponedCount, retryCount, failedRetryCount := 0, 0, 0
	for _, sends := range controls {
		sources := map[uint32]identity.NodeID{}
		for _, send := range *sends {
			for _, index := range send.Message.(*wire.ChunkControl).Reserve {
				switch previous, isRetry := sources[index]; {
				case previous == send.Peer:
					postponedCount++
				case isRetry && !network.GetNode(previous).IsRunning():
					retryCount++
					if !network.GetNode(send.Peer).IsRunning() {
						failedRetryCount++
					}
				}
				sources[index] = send.Peer
			}
		}
	}
	require.Greater(t, postponedCount, len(survivors)/4)
	require.Greater(t, retryCount, len(survivors))
	require.Less(t, failedRetryCount, retryCount/50)
}

func TestSourcesMayLeaveTheDirectoryDuringARepair(t *testing.T) {
	network := startDownlinkBoundNetwork(t)
	const failedCount, removedCount = memberCount / 2, memberCount / 8
	removed, survivors := network.Members[failedCount:][:removedCount], network.Members[failedCount+removedCount:]
	protocoltest.KillAll(network.Members[:failedCount]...)
	header, err := network.Release(rowCount)
	require.NoError(t, err)
	network.Run(150 * time.Millisecond) // The samples are reserved, and not yet postponed.
	directory := membership.NewDirectory(slices.DeleteFunc(slices.Clone(network.Directory.ListRecords()), func(record *membership.Record) bool {
		return slices.Contains(removed, network.GetNode(record.NodeID))
	}))
	for _, node := range slices.Concat(survivors, network.FullNodes, []*engine.Node{network.Publisher}) {
		node.Inject(core.DirectoryChanged{Directory: directory})
	}
	network.Run(confirmationTime)
	requireAccepted(t, header, survivors)
}

func TestRootsAskAHubWhenThePublisherIsLate(t *testing.T) {
	network := protocoltest.NewCustomNetwork(t, memberCount, 1, func(index int, node *engine.NodeOptions) {
		if index == 1 {
			node.Link.UplinkBitsPerSecond = 50e6 // The hub then feeds only some trees.
		}
	}, func(options *engine.Options) { options.Parameters.MaxRows, options.Parameters.StripeRows = rowCount, 1 })
	hub := network.FullNodes[0]
	restriction := behavior.Restriction{Round: scenario.Round{
		Number: 1, Behavior: scenario.ReleaseWithhold, Columns: round.AllColumns(), ColumnLimit: round.ColumnCount,
	}, RecipientIDs: []identity.NodeID{hub.ID}}
	network.Publisher.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return behavior.WrapPublisher(machine, []behavior.Restriction{restriction}, func(round.ID, int) {})
	}
	network.Run(2 * warmUpTime)
	controls := map[*engine.Node]*[]core.Send{}
	rootIndexes := map[*engine.Node][]uint32{}
	for _, member := range network.Members {
		controls[member] = listControls(member)
		for column := range member.Record.Columns.All() {
			// The first stripe leaves early enough to be late before the whole round is.
			if parent := member.Machine.Overlay.GetParent(column, 0); column < round.DataColumnCount && parent.ID == network.Publisher.ID {
				rootIndexes[member] = append(rootIndexes[member], uint32(column))
			}
		}
	}
	requireAccepted(t, releaseRound(t, network, rowCount), network.Members)
	require.NotEmpty(t, rootIndexes)
	for member, indexes := range rootIndexes {
		for _, index := range indexes {
			position := slices.IndexFunc(*controls[member], func(send core.Send) bool {
				control := send.Message.(*wire.ChunkControl)
				return slices.Contains(control.Request, index) || slices.Contains(control.Watch, index)
			})
			first := (*controls[member])[position]
			require.Equal(t, hub.ID, first.Peer)
			require.Contains(t, first.Message.(*wire.ChunkControl).Request, index)
		}
	}
}
