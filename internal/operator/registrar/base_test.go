package registrar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestRotationFindsVotersThatItsFirstDirectoryLacked(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128, 128, 128)
		s := scanMocks(t, n)
		s.isVoteIntact, s.oldestRounds = map[identity.NodeID]bool{}, map[identity.NodeID]round.Number{}
		s.checkpoints.signed = map[identity.NodeID]*checkpoint.Checkpoint{}
		s.directory = membership.NewDirectory(n.Records[:3])
		_, err := s.findFinalHeader(t.Context(), 0)
		require.NoError(t, err)
		require.Len(t, s.newestHeaders, len(n.Records))
	})
}
