package confirmation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// countRepairsBehindSilentFifth returns how many chunks of a first round the other members request from a further source.
func countRepairsBehindSilentFifth(t *testing.T, claimedRate int64) (repairCount int) {
	const hubCount, silentCount = 2, 2 * memberCount / 5
	network := protocoltest.NewCustomNetwork(t, 2*memberCount, hubCount, func(index int, node *engine.NodeOptions) {
		if index > hubCount && index <= hubCount+silentCount {
			node.Link.UplinkBitsPerSecond, node.Link.DownlinkBitsPerSecond = claimedRate, claimedRate
		}
	}, func(options *engine.Options) { options.Parameters.MaxRows, options.Parameters.StripeRows = rowCount, 1 })
	for _, member := range network.Members[:silentCount] {
		member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			return behavior.WrapMember(machine, scenario.BehaviorSilent)
		}
	}
	network.Run(warmUpTime)
	honest := network.Members[silentCount:]
	var controls []*[]core.Send
	for _, member := range honest {
		controls = append(controls, listControls(member))
	}
	requireAccepted(t, releaseRound(t, network, rowCount), honest)
	for _, sends := range controls {
		for _, send := range *sends {
			repairCount += len(send.Message.(*wire.ChunkControl).Request)
		}
	}
	return repairCount
}

func TestSilentFifthCausesNoFurtherRepairsByClaimingFastLinks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	truthfulCount, claimingCount := countRepairsBehindSilentFifth(t, 25e6), countRepairsBehindSilentFifth(t, 1e9)
	require.Positive(t, truthfulCount)
	knownbug.ExpectFailure(t, "S19", func(t testing.TB) { require.Less(t, claimingCount, truthfulCount*5/4) })
}
