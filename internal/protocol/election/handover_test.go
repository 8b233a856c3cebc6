package election_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// filteredMachine passes each received message through filterMessage, which returns nil to drop it.
type filteredMachine struct {
	protocol.Stepper
	filterMessage func(core.MessageReceived) wire.Message
}

func (m filteredMachine) Step(clock core.Clock, event core.Event) []core.Action {
	if received, isReceived := event.(core.MessageReceived); isReceived {
		if received.Message = m.filterMessage(received); received.Message == nil {
			return nil
		}
		event = received
	}
	return m.Stepper.Step(clock, event)
}

// handoverNetwork has a stopped publisher, which will hand over from outgoing to a committee that adds incoming.
type handoverNetwork struct {
	*protocoltest.Network
	t                  *testing.T
	publisher          *protocoltest.Signer
	outgoing, incoming []*engine.Node
	// confirmed follows the registry that seats incoming. Only the first two of outgoing have it.
	confirmed *membership.Registry
	// dropsRegistries holds the nodes that receive no registry.
	dropsRegistries map[*engine.Node]bool
	// forgedReply, if not nil, is merged into each reply that the publisher receives from outgoing[2].
	forgedReply *wire.ReservationReply
}

func startHandoverNetwork(t *testing.T, incomingCount int) *handoverNetwork {
	n := &handoverNetwork{t: t, dropsRegistries: map[*engine.Node]bool{}}
	n.Network, n.publisher = newNetwork(t, 3, func(options *engine.Options) { options.HasDirectoryExchange = true })
	require.NoError(t, n.Publisher.ListAsBootstrap())
	require.NoError(t, n.FullNodes[0].ListAsBootstrap())
	n.publisher.ReleaseCommitted()
	protocoltest.KillAll(n.Nodes...)
	n.outgoing, n.incoming = n.FullNodes, registerNodes(n.Network, incomingCount)
	n.Run(engine.DirectoryDelay)
	n.confirmed = n.signRegistry(n.Registry.GetHead().Version + 1)
	for _, node := range n.Nodes {
		registry := n.confirmed
		if !slices.Contains(n.outgoing[:2], node) {
			registry, n.dropsRegistries[node] = n.Registry, true
		}
		require.NoError(t, node.Store.WriteState("registry", registry.EncodeUpdate(nil)))
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			return filteredMachine{machine, func(received core.MessageReceived) wire.Message { return n.filterMessage(node, received) }}
		}
	}
	startAll(slices.Concat(n.outgoing, n.incoming)...)
	n.Run(protocoltest.Interval)
	return n
}

func (n *handoverNetwork) filterMessage(receiver *engine.Node, received core.MessageReceived) wire.Message {
	switch message := received.Message.(type) {
	case *wire.RegistryPage:
		if n.dropsRegistries[receiver] {
			return nil
		}
	case *wire.ReservationReply:
		if n.forgedReply != nil && received.Peer == n.outgoing[2].ID {
			forged := proto.Clone(message).(*wire.ReservationReply)
			proto.Merge(forged, n.forgedReply)
			return forged
		}
	}
	return received.Message
}

func (n *handoverNetwork) signRegistry(version uint64) *membership.Registry {
	registry, err := membership.SignRegistry(n.GetRegistryKey(), n.GetNetworkFile().NetworkID, version, n.Registry.ListMembers())
	require.NoError(n.t, err)
	return registry
}

func (n *handoverNetwork) hasHandedOver() bool {
	return n.publisher.HasTerm() && n.publisher.Terms[len(n.publisher.Terms)-1].Committee.HasSeat(n.incoming[0].ID)
}

// requireWaitingFor expects that the new committee gets no term, and that the publisher's status has reason.
func (n *handoverNetwork) requireWaitingFor(reason string) {
	require.False(n.t, n.RunUntil(time.Minute, n.hasHandedOver), "the new committee acts without the confirmed registry")
	require.True(n.t, n.RunUntil(time.Minute, func() bool { return n.hasProblem(reason) }), "%v", n.publisher.Machine.CollectProblems())
}

func (n *handoverNetwork) hasProblem(text string) bool {
	return slices.ContainsFunc(n.publisher.Machine.CollectProblems(), func(problem health.Problem) bool { return strings.Contains(problem.Message, text) })
}

// requireHandover waits for the term of the new committee, and expects a quorum of it to store confirmed.
func (n *handoverNetwork) requireHandover() {
	require.True(n.t, n.RunUntil(2*time.Minute, n.hasHandedOver))
	holders := slices.DeleteFunc(slices.Concat(n.outgoing, n.incoming), func(node *engine.Node) bool {
		stored, err := node.Store.ReadState("registry")
		return err != nil || !slices.Equal(stored, n.confirmed.EncodeUpdate(nil))
	})
	require.GreaterOrEqual(n.t, len(holders), membership.GetQuorum(len(n.outgoing)+len(n.incoming)))
	n.publisher.ReleaseCommitted()
}

func (n *handoverNetwork) requestReservation(voter *engine.Node, request *wire.ReservationRequest) *wire.ReservationReply {
	client := n.ConnectClients(voter, 1)[0]
	client.Send(request)
	require.True(n.t, n.RunUntil(time.Second, func() bool { return len(client.ReservationReplies) > 0 }))
	return client.ReservationReplies[0]
}

func TestHandoverWaitsUntilTheNewCommitteeStoresTheConfirmedRegistry(t *testing.T) {
	n := startHandoverNetwork(t, 4)
	n.publisher.Restart(n.publisher.Store)
	n.requireWaitingFor("outgoing committee")
	delete(n.dropsRegistries, n.Publisher)
	delete(n.dropsRegistries, n.incoming[0])
	n.requireWaitingFor("new committee")
	delete(n.dropsRegistries, n.incoming[1])
	n.requireHandover()
}

func TestHandoverCarriesAbandonedReservations(t *testing.T) {
	n := startHandoverNetwork(t, 4)
	clear(n.dropsRegistries)
	reservation := n.GetNetworkFile().SignReservation(n.GetRegistryKey(), round.MinClockVersion)
	abandoned := &wire.ReservationRequest{Configuration: reservation[:], RegistryHead: n.signRegistry(9).GetHead().Encode()}
	for _, voter := range n.outgoing[:2] {
		n.requestReservation(voter, abandoned)
	}
	n.publisher.Restart(n.publisher.Store)
	n.requireHandover()
	holders := slices.DeleteFunc(slices.Concat(n.outgoing, n.incoming), func(voter *engine.Node) bool {
		reply := n.requestReservation(voter, &wire.ReservationRequest{})
		return network.DecodeReservation(reply.ReservedConfiguration) != reservation || !slices.Equal(reply.ReservedRegistryHead, abandoned.RegistryHead)
	})
	require.GreaterOrEqual(t, len(holders), membership.GetQuorum(len(n.outgoing)+len(n.incoming)))
}

func TestOneLyingVoterDoesNotBlockAHandover(t *testing.T) {
	for name, forgeReply := range map[string]func(n *handoverNetwork) *wire.ReservationReply{
		"registry that no node has": func(n *handoverNetwork) *wire.ReservationReply {
			return &wire.ReservationReply{RegistryHead: n.signRegistry(9).GetHead().Encode()}
		},
		"unknown configuration": func(*handoverNetwork) *wire.ReservationReply { return &wire.ReservationReply{ConfigurationVersion: 9} },
		"reservations without a valid signature": func(n *handoverNetwork) *wire.ReservationReply {
			head, reservation := n.confirmed.GetHead(), n.GetNetworkFile().SignReservation(n.outgoing[2].Key, round.MinClockVersion)
			head.Version++
			return &wire.ReservationReply{ReservedConfiguration: reservation[:], ReservedRegistryHead: head.Encode()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startHandoverNetwork(t, 4)
			clear(n.dropsRegistries)
			n.forgedReply = forgeReply(n)
			n.publisher.Restart(n.publisher.Store)
			n.requireHandover()
		})
	}
}
