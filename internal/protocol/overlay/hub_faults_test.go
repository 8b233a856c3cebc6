package overlay_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

const (
	supervisedMemberCount = 48
	firstExclusionRounds  = 4
)

// hubFilter drops a hub's chunks while isWithholding is set, and delays its pongs by pongDelay.
type hubFilter struct {
	*protocol.Machine
	isWithholding bool
	pongDelay     time.Duration
}

func (f *hubFilter) Step(clock core.Clock, event core.Event) []core.Action {
	if received, ok := event.(core.MessageReceived); ok && f.pongDelay > 0 {
		if ping, isPing := received.Message.(*wire.Ping); isPing {
			f.Clock = clock
			f.After(f.pongDelay, func() { f.Send(received.Peer, &wire.Pong{Nonce: ping.Nonce}) })
			event = core.MessageReceived{Peer: received.Peer, Message: &wire.Padding{}}
		}
	}
	return slices.DeleteFunc(f.Machine.Step(clock, event), func(action core.Action) bool {
		_, isChunk := action.(core.SendChunk)
		return isChunk && f.isWithholding
	})
}

// supervisedNetwork has an elected publisher, and a filter for each hub.
type supervisedNetwork struct {
	*protocoltest.Network
	signer  *protocoltest.Signer
	filters []*hubFilter
}

func startSupervisedNetwork(t *testing.T) *supervisedNetwork {
	return startSupervisedMembers(t, supervisedMemberCount)
}

func startSupervisedMembers(t *testing.T, memberCount int) *supervisedNetwork {
	network := &supervisedNetwork{Network: protocoltest.NewNetwork(t, memberCount, outageHubCount, func(options *engine.Options) {
		options.Parameters.MaxRows, options.Parameters.StripeRows = stripeCount, 1
	})}
	for _, hub := range network.FullNodes {
		filter := &hubFilter{}
		network.filters = append(network.filters, filter)
		hub.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			filter.Machine = machine
			return filter
		}
	}
	network.signer = network.NewSigner(network.Publisher)
	network.signer.WaitForTerm()
	network.Run(settleTime)
	network.runRounds(1)
	return network
}

func (n *supervisedNetwork) runRounds(count int) {
	for range count {
		n.signer.Release(stripeCount)
		n.Run(protocoltest.Interval)
	}
}

// runRoundWithFailure kills nodes outageLeadTime before the end of a round's interval.
func (n *supervisedNetwork) runRoundWithFailure(nodes ...*engine.Node) {
	n.signer.Release(stripeCount)
	n.Run(protocoltest.Interval - outageLeadTime)
	protocoltest.KillAll(nodes...)
	n.Run(outageLeadTime)
}

func TestHubsThatWithholdChunksAreExcludedAndReadmitted(t *testing.T) {
	network := startSupervisedNetwork(t)
	for _, filter := range network.filters[1:] {
		filter.isWithholding = true
	}
	network.runRounds(2)
	requireHubCount(t, network.Network, 1)
	require.True(t, network.Members[0].Machine.Overlay.GetPlan().IsHub(network.FullNodes[0].ID))
	requireRootedTrees(t, network.Network)

	for _, filter := range network.filters {
		filter.isWithholding = false
	}
	network.runRounds(firstExclusionRounds - 1)
	requireHubCount(t, network.Network, 1)
	network.runRounds(1)
	requireHubCount(t, network.Network, outageHubCount)
}

// A hub also has this few relays among the voters in a network of 50,000 members.
func TestThreeVotersExcludeAMajorityOfHubs(t *testing.T) {
	network := startSupervisedMembers(t, 3)
	for _, filter := range network.filters[1:] {
		filter.isWithholding = true
	}
	network.runRounds(2)
	requireHubCount(t, network.Network, 1)
}

func TestThreeVotersExcludeASingleHub(t *testing.T) {
	network := startSupervisedMembers(t, 3)
	network.filters[0].isWithholding = true
	network.runRounds(3)
	isPlanned := network.Members[0].Machine.Overlay.GetPlan().IsHub(network.FullNodes[0].ID)
	knownbug.ExpectFailure(t, "P523", func(t testing.TB) { require.False(t, isPlanned) })
}

func TestMinorityOfVotersCannotExcludeAHub(t *testing.T) {
	network := startSupervisedNetwork(t)
	complain := func(members []*engine.Node) {
		for range 2 {
			header := network.signer.Release(stripeCount)
			network.Run(time.Second)
			for _, member := range slices.Concat(members, members) {
				complaint := &wire.HubComplaint{Round: header.Number, HubPrefixes: network.FullNodes[0].ID[:wire.HubPrefixBytes]}
				network.Publisher.Inject(core.MessageReceived{Peer: member.ID, Message: complaint})
			}
			network.Run(protocoltest.Interval - time.Second)
		}
	}
	complain(network.Members[:supervisedMemberCount*2/5])
	requireHubCount(t, network.Network, outageHubCount)
	complain(network.Members)
	requireHubCount(t, network.Network, outageHubCount-1)
}

func TestExclusionOfAFlappingHubGrows(t *testing.T) {
	network := startSupervisedNetwork(t)
	hub := network.FullNodes[0]
	var excludedCounts []int
	for range 3 {
		network.runRoundWithFailure(hub)
		hub.Start()
		roundCount := 0
		for ; !network.Members[0].Machine.Overlay.GetPlan().IsHub(hub.ID) && roundCount < 20; roundCount++ {
			network.runRounds(1)
		}
		excludedCounts = append(excludedCounts, roundCount)
	}
	require.Equal(t, []int{1, firstExclusionRounds, firstExclusionRounds * firstExclusionRounds}, excludedCounts)
}

func TestFlappingHubIsReadmittedWhenMostOthersFail(t *testing.T) {
	network := startSupervisedNetwork(t)
	hub := network.FullNodes[0]
	for range 2 {
		network.runRoundWithFailure(hub)
		hub.Start()
		network.runRounds(1)
	}
	requireHubCount(t, network.Network, outageHubCount-1)
	network.runRoundWithFailure(network.FullNodes[1:]...)
	network.runRounds(1)
	requireHubCount(t, network.Network, 1)
}

func TestHubsThatRestartTogetherAreNotExcluded(t *testing.T) {
	network := startSupervisedNetwork(t)
	for range 2 {
		network.runRoundWithFailure(network.FullNodes...)
		requireHubCount(t, network.Network, 0)
		for _, hub := range network.FullNodes {
			hub.Start()
		}
		network.runRounds(1)
		requireHubCount(t, network.Network, outageHubCount)
	}
}

func TestOnlyAMinorityOfHubsIsReportedAsLate(t *testing.T) {
	for _, lateCount := range []int{0, 1, outageHubCount} {
		network := startSupervisedNetwork(t)
		for _, filter := range network.filters[:lateCount] {
			filter.pongDelay, filter.isWithholding = 90*time.Millisecond, lateCount == 1
		}
		var hedgeCount, pingCount atomic.Int64 // These are sent in the step that receives a report.
		for _, member := range network.Members {
			member.Observe = func(step engine.Step) {
				received, _ := step.Event.(core.MessageReceived)
				if _, isReport := received.Message.(*wire.OutageReport); !isReport {
					return
				}
				for _, action := range step.Actions {
					send, _ := action.(core.Send)
					switch message := send.Message.(type) {
					case *wire.ChunkControl:
						hedgeCount.Add(int64(len(message.Request)))
					case *wire.Ping:
						pingCount.Add(1)
					}
				}
			}
		}
		header := network.signer.Release(stripeCount)
		network.Run(time.Second)
		for index, hub := range network.FullNodes {
			require.Equal(t, lateCount == 1 && index == 0, network.Members[0].Machine.Overlay.IsLateHub(hub.ID, header.Number), "%d late hubs", lateCount)
		}
		require.Equal(t, lateCount == 1, hedgeCount.Load() > 0)
		require.Less(t, pingCount.Load(), int64(supervisedMemberCount/4), "a late hub is no failure, after which each member would ping it or all peers")
		network.Run(protocoltest.Interval - time.Second)
		requireHubCount(t, network.Network, outageHubCount)
	}
}
