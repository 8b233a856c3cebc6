package registrar

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

func TestCommandNeedsTheRegistryOfTheActingCommittee(t *testing.T) {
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
}

func TestCommandCountsNoVoterThatHasHandedOverToACommitteeWhichItDoesNotAsk(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
	members := append(slices.Clone(n.Registry.ListMembers()[:1]), membership.Member{NodeID: identity.NodeID{1}}, membership.Member{NodeID: identity.NodeID{2}})
	second, err := membership.SignRegistry(n.RegistryKey, n.File.NetworkID, 2, members)
	require.NoError(t, err)
	p := &voterPoll{Registrar: &Registrar{Network: n.File}, members: scanMocks(t, n), replies: map[identity.NodeID]*wire.ReservationReply{}}
	p.members.acting, p.members.actingTerm = n.Registry.GetCommittee(), round.Term{Counter: 2}
	setGrants := func(counter uint64) {
		for _, record := range n.Records {
			granted := round.Term{Counter: counter, Committee: second.GetCommittee().Hash}
			p.replies[record.NodeID] = &wire.ReservationReply{IsVoteIntact: true, GrantedTerm: granted.Encode()}
		}
	}
	setGrants(1)
	require.NoError(t, p.checkStoringQuorum(isAnyReply), "the grants precede the acting committee's term")
	setGrants(3)
	require.ErrorContains(t, p.checkStoringQuorum(isAnyReply), "0 of the 3 voters")
	p.setRegistry(second)
	require.ErrorContains(t, p.checkStoringQuorum(isAnyReply), "1 of the 3 voters")
	p.replies[identity.NodeID{1}] = p.replies[n.Records[0].NodeID]
	require.NoError(t, p.checkStoringQuorum(isAnyReply))
}
