package headers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// The member cannot reach the peer, and so gets the same messages whether or not that has a later term's round.
func TestIsolatedMemberServesNoSupersededRoundByNumber(t *testing.T) {
	network := protocoltest.NewNetwork(t, 2, 0)
	network.Run(time.Millisecond)
	member, peer, config := network.Members[0], network.Members[1], network.Publisher.Machine.Config
	protocoltest.KillAll(network.Nodes...)
	superseded := signBranch(t, config, 1, round.ID{}, 1)
	require.NoError(t, member.Store.Commit(superseded...))
	require.NoError(t, peer.Store.Commit(signBranch(t, config, 2, round.ID{}, 1)...))
	member.Start()
	network.Run(protocoltest.Interval)
	served := readOwnColumn(member, round.ID{Number: 1}).Round
	knownbug.ExpectFailure(t, "W718", func(t testing.TB) { require.NotEqual(t, superseded[0].Header.ID, served) })
}
