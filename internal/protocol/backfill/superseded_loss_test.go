package backfill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// A base without a new key supersedes a round that the nodes have accepted, and none has its columns.
func TestLossOfAnAcceptedRoundThatABaseSupersededIsReported(t *testing.T) {
	n := newForkedNetwork(t, 1)
	require.NoError(t, n.SignUpdate(networkfile.Change{HasBase: true, BaseHeader: n.root.Encode()}))
	lost := n.branch[0]
	lost.Verdict = &store.Verdict{AcceptedAt: lost.Header.ReleasedAt}
	n.restartWithBatches(lost, store.Batch{Header: n.signChild(n.root, n.GetNetworkFile().GetConfigurationVersion(), 1)})
	member := n.Members[0]
	require.True(t, member.HasAccepted(lost.Header.ID))
	require.True(t, protocoltest.ListStoredColumns(member, lost.Header.ID).IsEmpty())
	require.Positive(t, member.Machine.Backfill.GetStatus().MissingColumnCount)
}
