package audit_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/audit"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func listProblemCodes(node *engine.Node) (codes []health.Code) {
	for _, problem := range node.Machine.Audit.ListProblems() {
		codes = append(codes, problem.Code)
	}
	return codes
}

func TestPublisherIsNotLiveTwoMinutesAfterItsDeath(t *testing.T) {
	network := createNetwork(t, 10, 1000)
	network.Run(30 * time.Second)
	releaseRounds(t, network, 15, 48)
	network.GetPublisher().Kill()
	network.Run(2 * time.Minute)
	for _, node := range network.Nodes[1:] {
		for _, column := range node.Machine.Audit.GetCoverage().BuildReport().Columns {
			require.Less(t, column.Live, column.Advertised, "node %d", node.Index)
		}
	}
}

func TestLossOfMembersIsReportedBeforeTheQuorumIsLost(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := createNetwork(t, 40, 1000)
	observer, killed := network.Nodes[2], network.Nodes[3:19]
	network.Run(30 * time.Second)
	observer.Inject(audit.CoverageRequested{})
	releaseRounds(t, network, 5, 0) // Rounds without rows pay for no spot check.
	report := observer.Machine.Audit.GetCoverage().BuildReport()
	require.Equal(t, len(network.Nodes), report.Members.Live)
	require.Equal(t, coverage.QuorumSafe, report.Quorum.State)
	require.Empty(t, listProblemCodes(observer))

	for _, node := range killed {
		node.Kill()
	}
	for range 8 {
		observer.Inject(audit.CoverageRequested{})
		releaseRounds(t, network, 1, 0)
	}
	quorum := observer.Machine.Audit.GetCoverage().BuildReport().Quorum
	require.Equal(t, []any{coverage.QuorumAtRisk, 41, 21, 4}, []any{quorum.State, quorum.VoterCount, quorum.Quorum, quorum.Margin})
	require.Equal(t, []health.Code{health.MembersDown.Code, health.QuorumAtRisk.Code}, listProblemCodes(observer))

	releaseRounds(t, network, 6, 0) // Nobody watches any more.
	for _, node := range killed {
		node.Start()
	}
	releaseRounds(t, network, 8, 0)
	for _, node := range network.Nodes {
		require.Empty(t, listProblemCodes(node), "node %d", node.Index)
	}
}

func TestOwnOutageIsNoLoss(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{10 * time.Second, 20 * time.Second, 45 * time.Second, 2 * time.Minute} {
		network := protocoltest.NewNetwork(t, 6, 1)
		observer := network.Members[0]
		network.RunRounds(5, 8)
		network.ConnectClients(observer, 1)
		protocoltest.SetPartition(1, observer)
		for elapsed := time.Duration(0); elapsed < outage+2*time.Minute; elapsed += 100 * time.Millisecond {
			if elapsed == outage {
				protocoltest.SetPartition(0, observer)
			}
			observer.Inject(audit.CoverageRequested{})
			network.Run(100 * time.Millisecond)
			require.NotContains(t, listProblemCodes(observer), health.DataLost.Code, "%s after the start of an outage of %s", elapsed, outage)
		}
	}
}

func TestLossOfMostCustodiansIsReportedWithoutAWatcher(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := protocoltest.NewNetwork(t, 20, 1)
	network.RunRounds(30, 48)
	observer := network.Members[0]
	protocoltest.KillAll(slices.DeleteFunc(slices.Clone(network.Nodes), func(node *engine.Node) bool { return slices.Contains(network.Members[:4], node) })...)
	startedAt := observer.Machine.Now
	require.True(t, network.RunUntil(5*time.Minute, func() bool { return slices.Contains(listProblemCodes(observer), health.DataLost.Code) }))
	t.Logf("data_lost after %s", observer.Machine.Now-startedAt)
}

func TestUnregisteredNodeReportsNoMemberAsDown(t *testing.T) {
	t.Parallel()
	network := protocoltest.NewNetwork(t, 8, 1)
	network.RunRounds(2, 1)
	member, unregistered := network.Members[0], network.Members[1]
	protocoltest.KillAll(network.Members[3:]...)
	require.True(t, network.RunUntil(5*time.Minute, func() bool {
		return slices.Contains(listProblemCodes(member), health.MembersDown.Code) && slices.Contains(listProblemCodes(unregistered), health.MembersDown.Code)
	}))
	others := slices.DeleteFunc(slices.Clone(network.Registry.ListMembers()), func(entry membership.Member) bool { return entry.NodeID == unregistered.ID })
	registry, err := membership.SignRegistry(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), round.Hash{}, 2, others)
	require.NoError(t, err)
	unregistered.Machine.Audit.HandleEvent(discovery.RegistryChanged{Registry: registry})
	require.Empty(t, listProblemCodes(unregistered))

	refusing := network.Members[2]
	refusing.Kill()
	require.True(t, network.RunUntil(5*time.Minute, func() bool { return getReasons(member)[refusing.ID] == coverage.OutcomeUnreachable }))
	network.Run(2 * time.Minute)
	require.NotContains(t, getReasons(unregistered), refusing.ID)
}
