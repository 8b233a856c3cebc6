package overlay_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

const (
	outageHubCount = 4
	// outageLeadTime is the time from a failure to the next release.
	outageLeadTime = 3 * time.Second
)

// startOutageNetwork returns a network outageLeadTime before its second release, and the reports that its publisher sends.
func startOutageNetwork(t *testing.T) (*protocoltest.Network, *[]*wire.OutageReport) {
	network := protocoltest.NewNetwork(t, 96, outageHubCount, func(options *engine.Options) {
		options.Parameters.MaxRows, options.Parameters.StripeRows = stripeCount, 1
	})
	var reports []*wire.OutageReport
	network.Publisher.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if report, ok := send.Message.(*wire.OutageReport); ok && !slices.Contains(reports, report) {
				reports = append(reports, report)
			}
		}
	}
	network.Run(settleTime)
	releaseAndRun(t, network, protocoltest.Interval-outageLeadTime)
	require.Empty(t, reports)
	return network, &reports
}

func releaseAndRun(t *testing.T, network *protocoltest.Network, duration time.Duration) {
	_, err := network.Release(stripeCount)
	require.NoError(t, err)
	network.Run(duration)
}

func requireHubCount(t *testing.T, network *protocoltest.Network, expected int) {
	t.Helper()
	for _, node := range network.Nodes {
		if node.IsRunning() {
			require.Len(t, node.Machine.Overlay.GetPlan().Hubs, expected, "node %d", node.Index)
		}
	}
}

func TestFailedHubLeavesEveryPlanBeforeTheReleaseAndReturns(t *testing.T) {
	network, _ := startOutageNetwork(t)
	hub, member := network.FullNodes[0], network.Members[0]
	hub.Kill()
	network.Run(outageLeadTime)
	requireHubCount(t, network, outageHubCount-1)
	requireRootedTrees(t, network)

	member.Kill()
	for range 3 { // The first report has expired by then.
		releaseAndRun(t, network, protocoltest.Interval)
	}
	member.Start()
	releaseAndRun(t, network, protocoltest.Interval)
	requireHubCount(t, network, outageHubCount-1)

	hub.Start()
	releaseAndRun(t, network, protocoltest.Interval)
	requireHubCount(t, network, outageHubCount)
	requireRootedTrees(t, network)
}

// In both cases, most members answer a poll only in the second half of an interval.
func TestFailedHubReturnsAlthoughEveryReviewIsLate(t *testing.T) {
	for name, changeOptions := range map[string]func(*engine.Options){
		"short interval": func(options *engine.Options) { options.Parameters.Interval = time.Second },
		"long round trips": func(options *engine.Options) {
			options.GetDelay = func(int, int) time.Duration { return 110 * time.Millisecond }
		},
	} {
		t.Run(name, func(t *testing.T) {
			var interval time.Duration
			network := protocoltest.NewNetwork(t, 32, outageHubCount, changeOptions, func(options *engine.Options) {
				options.Parameters.MaxRows, options.Parameters.StripeRows, interval = stripeCount, 1, options.Parameters.Interval
			})
			runRounds := func(count int) {
				for range count {
					releaseAndRun(t, network, interval)
				}
			}
			network.Run(settleTime)
			runRounds(1)
			network.FullNodes[0].Kill()
			runRounds(3)
			requireHubCount(t, network, outageHubCount-1)
			network.FullNodes[0].Start()
			runRounds(4)
			requireHubCount(t, network, outageHubCount)
		})
	}
}

func TestMembersLeaveFailedParentsBeforeTheRelease(t *testing.T) {
	network, reports := startOutageNetwork(t)
	protocoltest.KillAll(network.Members[:len(network.Members)/4]...)
	network.Run(outageLeadTime)
	require.Len(t, *reports, 1)
	requireHubCount(t, network, outageHubCount)
	for _, member := range network.Members[len(network.Members)/4:] {
		for column := range member.Record.Columns.All() {
			for stripe := range stripeCount {
				parent := member.Machine.Overlay.GetParent(column, stripe)
				require.True(t, parent == nil || network.GetNode(parent.ID).IsRunning(), "node %d, column %d, stripe %d", member.Index, column, stripe)
			}
		}
	}
}

func TestPublisherThatIsCutOffReportsNoOutage(t *testing.T) {
	network, reports := startOutageNetwork(t)
	protocoltest.SetPartition(1, network.Publisher, network.Members[0])
	network.Run(outageLeadTime)
	protocoltest.SetPartition(0, network.Publisher, network.Members[0])
	releaseAndRun(t, network, protocoltest.Interval)
	for _, report := range *reports {
		require.Empty(t, report.HubPrefixes)
	}
	requireHubCount(t, network, outageHubCount)
}

func TestAlteredAndReplayedOutageReportsAreIgnored(t *testing.T) {
	network, reports := startOutageNetwork(t)
	hub, member := network.FullNodes[0], network.Members[0]
	hub.Kill()
	network.Run(outageLeadTime)
	hub.Start()
	releaseAndRun(t, network, protocoltest.Interval/2)
	requireHubCount(t, network, outageHubCount)

	replayed := (*reports)[0]
	altered := proto.CloneOf(replayed)
	altered.Round, altered.Sequence = network.GetNewestID().Number, 1000
	for _, report := range []*wire.OutageReport{replayed, altered} {
		member.Inject(core.MessageReceived{Peer: network.FullNodes[1].ID, Message: report})
	}
	network.Run(outageLeadTime)
	requireHubCount(t, network, outageHubCount)
}

func TestOnlyTheActivePublisherCanReportAnOutage(t *testing.T) {
	network, _ := startOutageNetwork(t)
	standby, member := network.StartStandby(), network.Members[0]
	releaseAndRun(t, network, protocoltest.Interval/2)
	hubCount := len(member.Machine.Overlay.GetPlan().Hubs)
	for _, signer := range []*engine.Node{standby.Node, network.FullNodes[0], network.Publisher} {
		report := &wire.OutageReport{Round: network.GetNewestID().Number, Sequence: 1000, HubPrefixes: network.FullNodes[1].ID[:wire.HubPrefixBytes]}
		message := slices.Concat([]byte("colonnade/outage-report/v1"), signer.Machine.Config.NetworkID[:])
		message = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(message, report.Round), report.Sequence)
		report.Signature = ed25519.Sign(signer.Machine.Config.PrivateKey, slices.Concat(message, []byte{0, 0, 0}, report.HubPrefixes))
		member.Inject(core.MessageReceived{Peer: network.FullNodes[0].ID, Message: report})
		if network.Run(time.Second); signer == network.Publisher {
			hubCount--
		}
		require.Len(t, member.Machine.Overlay.GetPlan().Hubs, hubCount, "signer %d", signer.Index)
	}
}
