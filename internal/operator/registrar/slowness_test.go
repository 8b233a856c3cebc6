package registrar

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// scanThreeVoters scans a network after changeVoter was applied to two of its three voters.
func scanThreeVoters(t *testing.T, changeVoter func(*readertest.Node)) *voterPoll {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
	changeVoter(n.Mocks[1])
	changeVoter(n.Mocks[2])
	source, err := reader.Open(reader.Options{Network: n.File, PacketConn: readertest.OpenVirtualSocket(t)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, source.Close()) })
	members, err := newMemberScan(context.Background(), source, n.File, n.Registry)
	require.NoError(t, err)
	return &voterPoll{Registrar: &Registrar{Network: n.File}, members: members}
}

func TestCommandWaitsForVotersThatAreSlow(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		p := scanThreeVoters(t, func(voter *readertest.Node) { voter.ReplyLatency.Store(int64(4 * time.Second)) })
		update := &updater{Registrar: p.Registrar, registry: p.members.registry}
		require.NoError(t, update.confirmElection(context.Background(), p.members))

		// The mocks answer no request for a reservation.
		require.ErrorContains(t, p.checkReservingQuorum(isAnyReply), "voters are up")
		require.NotContains(t, p.checkReservingQuorum(isAnyReply).Error(), "--replace-committee")
	})
}

func TestCommandWaitsForVotersThatRefuseConnections(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		var voters []*readertest.Node
		p := scanThreeVoters(t, func(voter *readertest.Node) {
			voter.SetLimits(transport.Limits{MemberConnections: 1})
			voters = append(voters, voter)
		})
		require.ErrorContains(t, p.checkReservingQuorum(isAnyReply), "2 voters are up")
		require.NotContains(t, p.checkReservingQuorum(isAnyReply).Error(), "--replace-committee")
		live, err := p.members.findLiveMembers(context.Background())
		require.NoError(t, err)
		require.Len(t, live.ListRecords(), 3)

		time.AfterFunc(4*slowMemberTimeout, func() {
			for _, voter := range voters {
				voter.SetLimits(transport.GetMemberLimits())
			}
		})
		update := &updater{Registrar: p.Registrar, registry: p.members.registry}
		require.NoError(t, update.confirmElection(context.Background(), p.members))
	})
}

func TestCommandAdvisesAReplacementOfVotersThatAreDown(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		p := scanThreeVoters(t, func(voter *readertest.Node) { voter.Stop() })
		require.ErrorContains(t, p.checkReservingQuorum(isAnyReply), "--replace-committee")
	})
}
