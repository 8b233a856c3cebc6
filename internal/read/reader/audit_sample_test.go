package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

const sampledMemberCount, sampledVoterCount = 150, 3

// runSampledAudit audits one committed round of a network whose first nodes are the voters.
func runSampledAudit(t *testing.T, options reader.AuditOptions, prepareNetwork func(*lazyNetwork)) (result reader.Audit) {
	runLazyNetwork(t, sampledMemberCount, func(t *testing.T, n *lazyNetwork) {
		seats := []identity.NodeID{n.Nodes[0].NodeID, n.Nodes[1].NodeID, n.Nodes[2].NodeID}
		var err error
		n.Registry, err = membership.SignSeatedRegistry(n.RegistryKey, n.File.NetworkID, 2, n.Registry.ListMembers(), seats, nil)
		require.NoError(t, err)
		header := n.ReleaseFields(round.HeaderFields{Term: n.GetFirstTerm(), ReleasedAt: time.Now().Add(-time.Minute)}, []byte{1})
		proof := n.SignProof(header.ID)
		n.prepareNode = func(node *readertest.Node) {
			node.Proof.Store(proof)
			node.IsVoteIntact.Store(true)
		}
		prepareNetwork(n)
		options.CellCount = 1
		result, err = n.client.Audit(t.Context(), options)
		require.NoError(t, err)
	})
	return result
}

func TestAuditReportsItsSample(t *testing.T) {
	result := runSampledAudit(t, reader.AuditOptions{SampleCount: 30}, func(*lazyNetwork) {})
	expected := reader.AuditSample{SelectedCount: sampledVoterCount, RandomCount: 30, UncheckedCount: sampledMemberCount - 33}
	require.Equal(t, &expected, result.Sample)
	require.Equal(t, coverage.Counts{Advertised: sampledMemberCount, Live: 33, Audited: 33}, result.Members)
	stateCounts := map[string]int{}
	for _, entry := range result.Roster {
		stateCounts[entry.State]++
	}
	require.Equal(t, map[string]int{coverage.StateAudited: 33, coverage.StateUnchecked: expected.UncheckedCount}, stateCounts)
	require.Equal(t, coverage.QuorumSafe, result.Sealing.State)
}

func TestAuditAssumesThatUncheckedMembersAreLikeItsSample(t *testing.T) {
	result := runSampledAudit(t, reader.AuditOptions{SampleCount: 30}, func(n *lazyNetwork) {
		n.isDown = func(index int) bool { return index >= 25 }
	})
	require.Len(t, result.Failures, result.Sample.RandomDownCount)
	require.Equal(t, coverage.QuorumLost, result.Sealing.State)
	require.Empty(t, result.LostRounds)
}

func TestAuditChecksAllMembersBeforeItReportsALoss(t *testing.T) {
	result := runSampledAudit(t, reader.AuditOptions{SampleCount: 30}, func(n *lazyNetwork) { n.Withhold(round.AllColumns()) })
	require.Equal(t, []round.Number{1}, result.LostRounds)
	require.Nil(t, result.Sample)
	require.Equal(t, sampledMemberCount, result.Members.Live)
}

func TestAuditSampleGrowsToTheRequiredCustodians(t *testing.T) {
	result := runSampledAudit(t, reader.AuditOptions{SampleCount: 8, MinCustodianCount: 2}, func(*lazyNetwork) {})
	for _, column := range result.Columns {
		require.GreaterOrEqual(t, column.Audited, min(2, column.Advertised), "column %d", column.Index)
	}
}
