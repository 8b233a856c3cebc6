package registrar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// The outgoing committee has confirmed version 3. Every voter of the acting one answers from an intact disk, with an earlier registry.
func TestHandoverHidesNoConfirmedRegistryFromACommand(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
	second, err := membership.SignRegistry(n.RegistryKey, n.File.NetworkID, 2, n.Registry.ListMembers())
	require.NoError(t, err)
	p := &voterPoll{Registrar: &Registrar{Network: n.File}, members: scanMocks(t, n), replies: map[identity.NodeID]*wire.ReservationReply{}}
	p.members.acting, p.registry = second.GetCommittee(), n.Registry
	for _, record := range n.Records {
		p.replies[record.NodeID] = &wire.ReservationReply{IsVoteIntact: true}
	}
	require.NoError(t, p.checkReservingQuorum(isAnyReply))
	require.ErrorIs(t, p.checkActingRegistry(), errOutdated, "the voters lack the registry of their own committee")

	p.registry = second
	require.NoError(t, p.checkActingRegistry())
	knownbug.ExpectFailure(t, "L54", func(t testing.TB) {
		require.Error(t, p.checkReservingQuorum(isAnyReply), "no reply states that its sender has the registry of the outgoing committee")
	})
}
