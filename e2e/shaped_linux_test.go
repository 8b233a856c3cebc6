package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/node"
)

// BenchmarkShapedNamespaces runs the nodes of testdata/shaped.toml as the
// product binary on links shaped by the kernel, to check the lab's emulator.
func BenchmarkShapedNamespaces(b *testing.B) {
	file, err := scenario.Load("testdata/shaped.toml")
	require.NoError(b, err)
	plan, err := file.Resolve(scenario.Overrides{})
	require.NoError(b, err)
	network := createHostedNetwork(b, "--round-interval="+plan.Interval.String())
	var members []*hostedNode
	for _, planned := range plan.Nodes {
		mbit := planned.Link.UplinkBitsPerSecond / 1e6
		flags := []string{
			fmt.Sprint("--uplink-mbit=", mbit), fmt.Sprint("--downlink-mbit=", mbit), fmt.Sprint("--core-count=", planned.CoreCount),
			fmt.Sprint("--group-count=", planned.GroupCount), fmt.Sprint("--dissemination=", plan.Design),
		}
		if planned.Role == scenario.RolePublisher {
			flags = append(flags, "--publisher-key-file", filepath.Join(network.directory, "publisher.key"))
		}
		added := network.addNode(netnstest.NoNAT, planned.Key, flags...)
		network.internet.ShapeLink(added.host, planned.Link.UplinkBitsPerSecond)
		if planned.Role == scenario.RoleMember {
			members = append(members, added)
		}
	}
	network.startNodes(network.nodes[1], members[0])
	for _, started := range network.nodes {
		started.waitForCondition(b, "node knows all others", func(status node.Status) bool { return status.DirectoryRecordCount == len(plan.Nodes) })
	}
	time.Sleep(plan.WarmUp)

	var latencies []time.Duration
	for index := range plan.Rounds {
		_, reference := network.nodes[scenario.PublisherIndex].publishRandomData(b, byte(index), plan.RowCount*round.RowPayloadBytes-1000)
		// Polling during the round would load the host.
		time.Sleep(plan.Interval / 2)
		for _, member := range members {
			latencies = append(latencies, member.waitForAcceptance(b, reference.Round.Number).GetLatency())
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds(), "p50-s")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "p99-s")
}
