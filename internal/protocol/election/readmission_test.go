package election_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func (n *handoverNetwork) waitUntilIntact(voter *engine.Node) bool {
	return n.RunUntil(time.Minute, func() bool { return voter.Machine != nil && voter.Machine.IsVoteIntact })
}

// Two of three voters have the registry. If one of them lost it and counted as intact, a command could miss it.
func TestRestoredVoterIsNotIntactWithoutTheConfirmedRegistry(t *testing.T) {
	for name, isDuringTerm := range map[string]bool{"in an election": false, "during a term": true} {
		t.Run(name, func(t *testing.T) {
			n := startHandoverNetwork(t, 0)
			if isDuringTerm {
				n.publisher.Restart(n.publisher.Store)
				n.publisher.WaitForTerm()
			}
			restored := n.outgoing[1]
			restored.Kill()
			backup := restored.Store.CopyFiles()
			require.NoError(t, backup.WriteState("registry", n.Registry.EncodeUpdate(nil)))
			n.dropsRegistries[restored] = true
			protocoltest.RestartWithDisk(restored, backup)
			if !isDuringTerm {
				n.publisher.Restart(n.publisher.Store)
			}
			require.False(t, n.waitUntilIntact(restored), "neither the publisher nor the voter has the registry")
			delete(n.dropsRegistries, n.Publisher)
			require.False(t, n.waitUntilIntact(restored), "the voter lacks the registry")
			delete(n.dropsRegistries, restored)
			require.True(t, n.waitUntilIntact(restored))
			require.Equal(t, n.confirmed.GetHead().Encode(), n.requestReservation(restored, &wire.ReservationRequest{}).RegistryHead)
		})
	}
}

func TestRestoredVoterRecoversItsReservations(t *testing.T) {
	n := startHandoverNetwork(t, 0)
	clear(n.dropsRegistries)
	n.publisher.Restart(n.publisher.Store)
	n.publisher.ReleaseCommitted()
	restored := n.outgoing[1]
	backup := restored.Store.CopyFiles()
	reservation := n.GetNetworkFile().SignReservation(n.GetRegistryKey(), round.MinClockVersion)
	request := &wire.ReservationRequest{Configuration: reservation[:], RegistryHead: n.signRegistry(9).GetHead().Encode()}
	for _, voter := range n.outgoing[:2] {
		n.requestReservation(voter, request)
	}
	restored.Kill()
	protocoltest.RestartWithDisk(restored, backup)
	require.True(t, n.waitUntilIntact(restored))
	reply := n.requestReservation(restored, &wire.ReservationRequest{})
	require.Equal(t, reservation, network.DecodeReservation(reply.ReservedConfiguration))
	require.Equal(t, request.RegistryHead, reply.ReservedRegistryHead)
}
