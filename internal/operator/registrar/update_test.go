package registrar

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/configuration"
)

func TestLargestBaseFitsAnUpdateAndItsReply(t *testing.T) {
	generated := generateNetwork(t, 1)
	file, err := generated.File.SignUpdate(generated.RegistryKey, network.Change{MaxRows: round.RowCountLimit})
	require.NoError(t, err)
	header, err := round.HeaderFields{
		NetworkID: file.NetworkID, Term: round.Term{Configuration: 1}, Commitments: slices.Repeat([][]byte{make([]byte, 48)}, round.RowCountLimit),
	}.Sign(generated.PublisherKey)
	require.NoError(t, err)
	var ranges round.CommitteeRanges
	for number := range round.Number(round.MaxCommitteeRangeCount) {
		ranges = append(ranges, round.CommitteeRange{First: 2*number + 1, Last: 2*number + 1})
	}
	base := checkpoint.Contents{Round: round.ID{Number: ranges.GetLastRound()}, Gaps: make([]checkpoint.Gap, checkpoint.MaxGapCount)}
	base.SetCommittees(ranges)
	updated, err := file.SignUpdate(generated.RegistryKey, network.Change{
		HasBase: true, BaseHeader: header.Encode(), BaseCheckpoint: base.EncodeContents(),
		Committee: make([]byte, membership.MaxCommitteeBytes), Anchors: make([]byte, maxAnchorCount*round.IDBytes),
		VerifiedCommittees: make([]round.Hash, 5), CommitteeRanges: ranges.Encode(),
	})
	require.NoError(t, err)
	for version, update := range updated.ListUpdatesAfter(0) {
		require.LessOrEqual(t, len(update)+maxRequestedBytes, network.MaxUpdateBytes)
		reply := configuration.NewReply(updated, &wire.UpdatesRequest{KnownVersion: uint64(version)})
		require.NoError(t, reply.Validate())
		require.Equal(t, update, reply.Updates)
	}
}
