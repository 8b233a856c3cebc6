package discovery_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
)

type voterWithoutTerm struct{}

func (voterWithoutTerm) GetReceiptTerm() (round.Term, identity.NodeID, bool) {
	return round.Term{}, identity.NodeID{}, false
}

// addReserver makes a running node a voter. Its first request starts the read of the store.
func (n *testNode) addReserver() {
	n.context.AddComponents(discovery.NewReserver(n.service, voterWithoutTerm{}))
	n.cluster.waitUntil("a peer", func() bool { return len(n.peers) > 0 })
	n.peers[0].sendMessage(n, &wire.ReservationRequest{})
	n.cluster.runFor(time.Second)
}

func (n *testNode) requestReservation(request *wire.ReservationRequest) (reply *wire.ReservationReply) {
	n.cluster.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if sent, isReply := message.(*wire.ReservationReply); isReply {
			reply = sent
		}
		return message
	}
	n.peers[0].sendMessage(n, request)
	n.cluster.waitUntil("the reply", func() bool { return reply != nil })
	return reply
}

func TestVoterKeepsItsHighestReservationsAcrossARestart(t *testing.T) {
	c := startCluster(t, 2, 1)
	voter := c.nodes[1]
	voter.addReserver()
	newRequest := func(keySeed byte, version uint64) *wire.ReservationRequest {
		key := c.RegistryKey
		if keySeed > 0 {
			key = newKey(keySeed)
		}
		reservation := c.File.SignReservation(key, version)
		registry, err := membership.SignRegistry(key, c.File.NetworkID, version, c.Registry.ListMembers())
		require.NoError(t, err)
		return &wire.ReservationRequest{Configuration: reservation[:], RegistryHead: registry.GetHead().Encode()}
	}
	granted := newRequest(0, 5)
	voter.store.SetWriteError(syscall.EIO)
	for range 2 {
		require.False(t, voter.requestReservation(granted).AreReservationsStored)
	}
	voter.store.SetWriteError(nil)
	c.waitUntil("the write", func() bool { return voter.requestReservation(granted).AreReservationsStored })

	voter.restart()
	voter.addReserver()
	for _, refused := range []*wire.ReservationRequest{newRequest(0, 4), newRequest(0, 5), newRequest(9, 6)} {
		reply := voter.requestReservation(refused)
		require.Equal(t, granted.Configuration, reply.ReservedConfiguration)
		require.Equal(t, granted.RegistryHead, reply.ReservedRegistryHead)
	}
}

func TestVoterTakesAPreemptedUpdateFromItsPeersButNotFromTheCommand(t *testing.T) {
	c := startCluster(t, 3, 1)
	first, second := c.nodes[1], c.nodes[2]
	first.addReserver()
	second.addReserver()
	preempted, later := c.File.SignReservation(c.RegistryKey, lostVersion), c.File.SignReservation(c.RegistryKey, launchVersion)
	offer := &wire.ReservationRequest{Configuration: preempted[:], Update: c.signBranch(lostVersion, network.Change{MaxRows: 64}).EncodeUpdates()}
	first.requestReservation(&wire.ReservationRequest{Configuration: later[:]})
	require.Zero(t, first.requestReservation(offer).ConfigurationVersion)

	require.EqualValues(t, lostVersion, second.requestReservation(offer).ConfigurationVersion)
	c.waitForConfiguration(lostVersion)
}

func TestRegistryKeyRotationEndsTheReservationsOfTheOldKey(t *testing.T) {
	c := startCluster(t, 2, 1)
	voter, stolen := c.nodes[1], c.File.SignReservation(c.RegistryKey, launchVersion)
	voter.addReserver()
	voter.requestReservation(&wire.ReservationRequest{Configuration: stolen[:], RegistryHead: c.Registry.GetHead().Encode()})
	c.rotateRegistryKey()
	c.waitForConfiguration(1)
	reply := voter.requestReservation(&wire.ReservationRequest{})
	require.Zero(t, network.DecodeReservation(reply.ReservedConfiguration))
	require.Empty(t, reply.ReservedRegistryHead)
}
