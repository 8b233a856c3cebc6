package registrar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/round"
)

func TestRotationFindsVotersThatItsFirstDirectoryLacked(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128, 128, 128)
	s := scanMocks(t, n)
	s.isVoteIntact, s.oldestRounds = map[identity.NodeID]bool{}, map[identity.NodeID]round.Number{}
	s.checkpoints.signed = map[identity.NodeID]*checkpoint.Checkpoint{}
	s.directory = membership.NewDirectory(n.Records[:3])
	_, err := s.findFinalHeader(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, s.newestHeaders, len(n.Records))
}
