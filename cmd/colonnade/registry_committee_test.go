package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestCommitteeFollowsTheMembersThatAreUp(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	nodes := devnettest.Create(t, 1, 5)
	stops := nodes.StartAll()
	nodes.Publish(1)
	networkFlag := "--network=" + nodes.NetworkFile
	getCoverage := func() (report coverage.Report) {
		require.NoError(t, nodes.Nodes[2].GetClient().GetJSON(t.Context(), "/v1/coverage", &report))
		return report
	}
	devnettest.WaitUntil(t, "every member has a record", func() bool { return getCoverage().Members.Advertised == len(stops) })

	stops[6]()
	var sheet strings.Builder
	sheet.WriteString("name,node_id,stake\nlate volunteer,,0\n")
	for index := range 300 {
		fmt.Fprintf(&sheet, "volunteer,%s,0\n", identity.DeriveNodeID(fmt.Append(nil, index)))
	}
	change := runForJSON[registrar.Change](t, sheet.String(), "registry", "import", networkFlag, "-")
	require.Equal(t, registrar.Comparison[int]{Before: 6, After: 5}, change.Impact.VoterCount)
	devnettest.WaitUntil(t, "the committee has taken over", func() bool { return getCoverage().Committee.Version == change.Version })
	nodes.Publish(2)

	for _, stop := range stops[3:6] {
		stop()
	}
	requireExit(t, 1, "2 of the 5 voters answered, and a change needs 4", "registry", "committee", networkFlag, "--reseat", "--yes")
	status, stdout, stderr := runWithInput("", "audit", networkFlag, "--json", "--timeout=5s")
	require.Equal(t, 1, status)
	require.Contains(t, stderr, "too few members are up for committing")
	var audit reader.Audit
	require.NoError(t, json.Unmarshal([]byte(stdout), &audit))
	require.Equal(t, coverage.Committee{Version: change.Version, SeatableCount: 2}, audit.Committee)
	stateCounts := map[string]int{}
	for _, entry := range audit.Roster {
		stateCounts[entry.State]++
	}
	require.Equal(t, map[string]int{"audited": 3, "unreachable": 4, "never_started": 300}, stateCounts)
	devnettest.WaitUntil(t, "the node reports the lost quorum", func() bool { return getCoverage().Quorum.State == coverage.QuorumLost })
	require.Equal(t, 5, getCoverage().Quorum.VoterCount)
}
