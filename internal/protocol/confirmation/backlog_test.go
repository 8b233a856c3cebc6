package confirmation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestEarlierCustodyPrecedesSamplesOnASlowDownlink(t *testing.T) {
	t.Run("both rounds are live", func(t *testing.T) { checkCustodyPrecedesSamples(t, 24, false) })
	t.Run("backfill fetches the first", func(t *testing.T) { checkCustodyPrecedesSamples(t, 12, true) })
}

// checkCustodyPrecedesSamples releases two rounds. If missesFirstRound, the member restarts between them.
func checkCustodyPrecedesSamples(t *testing.T, groupCount int, missesFirstRound bool) {
	network := protocoltest.NewNetwork(t, 32, 2, func(options *engine.Options) {
		options.Design = core.DesignPull
		options.Parameters.MaxRows, options.Parameters.StripeRows = 6, 1
	})
	options := engine.NewNodeOptions(groupCount)
	options.Link.DownlinkBitsPerSecond = 75e4
	member := network.AddNode(options)
	member.Start()
	network.Run(3 * warmUpTime)
	firstRound := round.Number(1)
	if missesFirstRound {
		network.RunRounds(1, 1)
		member.Kill()
		firstRound++
	}

	// earlySampleCount is sampleCount at the last custody chunk of firstRound.
	sampleCount, earlySampleCount := 0, 0
	member.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if chunk, isChunk := received.Message.(*wire.Chunk); isChunk {
			switch isCustody := member.Machine.GetCustodyColumns(1).Has(int(chunk.Column)); {
			case chunk.Round == firstRound && isCustody:
				earlySampleCount = sampleCount
			case chunk.Round == firstRound+1 && !isCustody:
				sampleCount++
			}
		}
	}
	var headers []*round.Header
	release := func() {
		header, err := network.Release(6)
		require.NoError(t, err)
		headers = append(headers, header)
		network.Run(time.Second)
	}
	release()
	if missesFirstRound {
		network.Run(protocoltest.Interval - 2*time.Second)
		member.Start()
		network.Run(time.Second)
	}
	release()
	network.Run(2 * protocoltest.Interval)
	for _, header := range headers {
		requireAccepted(t, header, []*engine.Node{member})
	}
	require.Zero(t, earlySampleCount)
}

// liveColumnFilter hides the live chunks of one column from a machine.
type liveColumnFilter struct {
	*protocol.Machine
	column int
}

func (f liveColumnFilter) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	if chunk, isChunk := received.Message.(*wire.Chunk); isChunk && chunk.RequestId == 0 && int(chunk.Column) == f.column {
		event = core.TimerExpired{}
	}
	return f.Machine.Step(clock, event)
}

func TestDroppedCustodyPassesToABusyBackfill(t *testing.T) {
	network := protocoltest.NewNetwork(t, 32, 2, func(options *engine.Options) {
		options.Design = core.DesignPull
		options.Parameters.MaxRows, options.Parameters.StripeRows = 6, 1
	})
	options := engine.NewNodeOptions(32)
	options.Link.DownlinkBitsPerSecond = 2e6
	member := network.AddNode(options)
	member.Start()
	network.Run(3 * warmUpTime)
	network.RunRounds(1, 1)
	column := member.Machine.GetCustodyColumns(1).List()[0]
	member.Kill()
	network.RunRounds(4, 6)
	member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return liveColumnFilter{machine, column} }
	member.Start()
	network.Run(time.Second)
	header, err := network.Release(6)
	require.NoError(t, err)
	require.True(t, network.RunUntil(protocoltest.Interval*3/4, func() bool {
		return protocoltest.ListStoredColumns(member, header.ID).Has(column)
	}))
}

func TestSamplesDoNotWaitForTheBackfillOfAWithheldRound(t *testing.T) {
	const interval = 2 * time.Second
	network := protocoltest.NewCustomNetwork(t, 32, 2, func(index int, node *engine.NodeOptions) {
		if index > 2 {
			node.Link.DownlinkBitsPerSecond = 25e6 / 8 // A round then takes over an eighth of the interval.
		}
	}, func(options *engine.Options) {
		options.Parameters.MaxRows, options.Parameters.StripeRows, options.Parameters.Interval = rowCount, 1, interval
	})
	restriction := behavior.Restriction{Round: scenario.Round{Number: 2, Behavior: scenario.ReleaseWithhold}}
	network.Publisher.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return behavior.WrapPublisher(machine, []behavior.Restriction{restriction}, func(round.ID, int) {})
	}
	network.Run(warmUpTime)
	network.RunRounds(4, rowCount)
	member := network.Members[0]
	controls := listControls(member)
	for range 3 {
		*controls = nil
		header, err := network.Release(rowCount)
		require.NoError(t, err)
		require.True(t, network.RunUntil(interval, func() bool { return len(protocoltest.ListStoredColumns(member, header.ID).List()) > 0 }))
		require.True(t, slices.ContainsFunc(*controls, func(send core.Send) bool {
			return len(send.Message.(*wire.ChunkControl).Reserve) > 0
		}), "round %d", header.Number)
		network.Run(interval * 3 / 4)
	}
}
