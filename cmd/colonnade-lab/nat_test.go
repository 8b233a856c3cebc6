package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestHomeLinksBehindNAT(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	result, recorded := runScenario(t, "links")
	isServing := map[access.NAT]bool{}
	for _, read := range recorded.Reads {
		if read.Protocol == scenario.ProtocolPeer && read.Outcome == history.OutcomeOK {
			isServing[recorded.Nodes[read.Node].NAT] = true
		}
	}
	require.True(t, isServing[access.NATPortPreserving])
	require.EqualValues(t, 10, result.NodeLinks[len(result.NodeLinks)-1].DownlinkMbit)
	require.Positive(t, result.NodeLinks[len(result.NodeLinks)-1].MeasuredDownlinkMbit)
	require.Greater(t, result.Links.Ping.TotalP95, 50)
}
