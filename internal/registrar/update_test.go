package registrar

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/configuration"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func TestLargestBaseFitsAnUpdateAndItsReply(t *testing.T) {
	generated := generateNetwork(t, 1)
	file, err := generated.File.SignUpdate(generated.RegistryKey, network.Change{MaxRows: round.RowCountLimit})
	require.NoError(t, err)
	header, err := round.HeaderFields{
		NetworkID: file.NetworkID, Term: round.Term{Configuration: 1}, Commitments: slices.Repeat([][]byte{make([]byte, 48)}, round.RowCountLimit),
	}.Sign(generated.PublisherKey)
	require.NoError(t, err)
	updated, err := file.SignUpdate(generated.RegistryKey, network.Change{
		HasBase: true, BaseHeader: header.Encode(), BaseCheckpoint: checkpoint.Contents{Gaps: make([]checkpoint.Gap, checkpoint.MaxGapCount)}.EncodeContents(),
		Committee: make([]byte, membership.MaxCommitteeBytes), Anchors: make([]byte, maxAnchorCount*round.IDBytes),
		GenuineCommittees: make([]round.Hash, maxGenuineCommittees),
	})
	require.NoError(t, err)
	for version, update := range updated.ListUpdatesAfter(0) {
		require.LessOrEqual(t, len(update)+maxRequestedBytes, network.MaxUpdateBytes)
		reply := configuration.NewReply(updated, &wire.UpdatesRequest{KnownVersion: uint64(version)})
		require.NoError(t, reply.Validate())
		require.Equal(t, update, reply.Updates)
	}
}
