package backfill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func TestUnobtainableRoundIsMissingUnlessItIsAbortedAndWasNeverPromised(t *testing.T) {
	for _, isCertified := range []bool{false, true} {
		network := protocoltest.NewNetwork(t, 4, 1)
		network.PreloadAll(1, 1)
		member, lost := network.Members[0], network.AppendRound(1)
		network.StoreColumns(lost, round.ColumnSet{}, network.Nodes...)
		if isCertified {
			require.NoError(t, member.Store.Commit(store.Batch{Header: lost.Header, Certificate: []byte{1}}))
		}
		network.PreloadAll(8, 1)
		network.Run(3 * protocoltest.Interval)
		require.Equal(t, 8, member.Machine.Backfill.GetStatus().MissingColumnCount)
		member.Machine.Proof = &checkpoint.Proof{Checkpoint: &checkpoint.Checkpoint{Contents: checkpoint.Contents{
			FirstRound: 1, Round: network.GetNewestID(), Gaps: []checkpoint.Gap{{Previous: network.Headers[0].ID, Last: lost.Header.Number}},
		}}}
		require.Equal(t, isCertified, member.Machine.Backfill.GetStatus().MissingColumnCount > 0)
	}
}

func TestRoundWhoseHeaderNobodyStoredIsMissingUnlessItIsAborted(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.PreloadAll(1, 1)
	member, lost := network.Members[0], network.AppendRound(1)
	network.PreloadAll(8, 1)
	network.Run(3 * protocoltest.Interval)
	require.Equal(t, 8, member.Machine.Backfill.GetStatus().MissingColumnCount)
	member.Machine.Proof = &checkpoint.Proof{Checkpoint: &checkpoint.Checkpoint{Contents: checkpoint.Contents{
		FirstRound: 1, Round: network.GetNewestID(), Gaps: []checkpoint.Gap{{Previous: network.Headers[0].ID, Last: lost.Header.Number}},
	}}}
	require.Zero(t, member.Machine.Backfill.GetStatus().MissingColumnCount)
}
