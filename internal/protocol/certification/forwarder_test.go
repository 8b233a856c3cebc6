package certification_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

const forwardingMemberCount = 48

// forwardingNetwork has too many holders of each round for its publisher's uplink.
type forwardingNetwork struct {
	*protocoltest.Network
	publisher *protocoltest.Signer
	// pushes holds the publisher's sends of a wire.CertificatePush.
	pushes []core.Send
	// isWithholding makes every node ignore the ForwardTo of a wire.CertificatePush.
	isWithholding bool
	// lacksCommittee makes every abbreviation name a committee that no node knows.
	lacksCommittee bool
}

type withholdingMachine struct {
	*protocol.Machine
	network *forwardingNetwork
}

func (m withholdingMachine) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	if push, isPush := received.Message.(*wire.CertificatePush); isPush && m.network.isWithholding {
		event = core.MessageReceived{Peer: received.Peer, Message: &wire.CertificatePush{Certificate: push.Certificate, IsAbbreviated: push.IsAbbreviated}}
	}
	if push, isPush := received.Message.(*wire.CertificatePush); isPush && push.IsAbbreviated && m.network.lacksCommittee {
		altered := slices.Concat([]byte{^push.Certificate[0]}, push.Certificate[1:])
		event = core.MessageReceived{Peer: received.Peer, Message: &wire.CertificatePush{Certificate: altered, IsAbbreviated: true}}
	}
	return m.Machine.Step(clock, event)
}

func newForwardingNetwork(t *testing.T, memberCount int) *forwardingNetwork {
	t.Helper()
	t.Parallel()
	setUplink := protocoltest.SetPublisherUplink(25e6)
	n := &forwardingNetwork{}
	n.Network = protocoltest.NewCustomNetwork(t, memberCount, 2, func(index int, node *engine.NodeOptions) {
		setUplink(index, node)
		node.GroupCount = max(node.GroupCount, round.ColumnCount-1)
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return withholdingMachine{machine, n} }
	})
	n.publisher = n.NewSigner(n.Publisher)
	n.publisher.WaitForTerm()
	n.Run(protocoltest.Interval)
	observe := n.publisher.Observe
	n.publisher.Observe = func(step engine.Step) {
		observe(step)
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if _, isPush := send.Message.(*wire.CertificatePush); isPush {
				n.pushes = append(n.pushes, send)
				n.Interrupt()
			}
		}
	}
	return n
}

// releaseUntilPushed returns the round and the nodes that each forwarder is asked to reach, before any push is handled.
func (n *forwardingNetwork) releaseUntilPushed(t *testing.T) (*round.Header, map[*engine.Node][]*engine.Node) {
	t.Helper()
	header, routes := n.publisher.Release(1), map[*engine.Node][]*engine.Node{}
	n.Run(protocoltest.Interval)
	// The pushes leave at the uplink's rate, the forwarders' first. Their receivers are paused until all of those have left.
	receivers := slices.Concat(n.Members, n.FullNodes)
	for _, node := range receivers {
		node.Host.SetPaused(true)
	}
	isDirect := func(send core.Send) bool { return len(send.Message.(*wire.CertificatePush).ForwardTo) == 0 }
	for deadline := n.Now() + 50*time.Millisecond; n.Now() < deadline && !slices.ContainsFunc(n.pushes, isDirect); {
		n.Run(deadline - n.Now())
	}
	for _, node := range receivers {
		node.Host.SetPaused(false)
	}
	forwardedCount := 0
	for _, send := range n.pushes {
		forwarder := n.GetNode(send.Peer)
		for id := range slices.Chunk(send.Message.(*wire.CertificatePush).ForwardTo, len(identity.NodeID{})) {
			routes[forwarder] = append(routes[forwarder], n.GetNode(identity.NodeID(id)))
			forwardedCount++
		}
	}
	require.Greater(t, forwardedCount, len(n.Members)*2/3)
	return header, routes
}

func (n *forwardingNetwork) requireDurableCertificate(t *testing.T, header *round.Header) {
	t.Helper()
	for deadline := n.Now() + 2*protocoltest.Interval; !n.publisher.IsCertified(header); n.Run(time.Millisecond) {
		require.Less(t, n.Now(), deadline)
	}
	require.False(t, n.publisher.Certified[header.ID].IsDurabilityReduced)
	require.True(t, survivesAnyHalf(n.Network, header.Number, func(node *engine.Node) bool { return hasCertificate(n.Network, node, header.ID) }))
}

// injectConfirmation has forwarder report that holder stores the certificate of header, with a signature of key.
func (n *forwardingNetwork) injectConfirmation(header *round.Header, forwarder, holder *engine.Node, key ed25519.PrivateKey) {
	message := slices.Concat([]byte("colonnade/copy-stored/v1"), header.NetworkID[:], header.Hash[:])
	stored := &wire.CopyStored{Hash: header.Hash[:], Holder: holder.ID[:], Signature: ed25519.Sign(key, message)}
	n.Publisher.Inject(core.MessageReceived{Peer: forwarder.ID, Message: stored})
}

func TestPublisherSendsFewOfTheCopiesThatSurviveAnyHalf(t *testing.T) {
	n := newForwardingNetwork(t, forwardingMemberCount)
	header, _ := n.releaseUntilPushed(t)
	n.requireDurableCertificate(t, header)
	require.Less(t, len(n.pushes), forwardingMemberCount/2)
	for deadline := n.Now() + protocoltest.Interval; !n.publisher.IsCounted(header); n.Run(time.Millisecond) {
		require.Less(t, n.Now(), deadline)
	}
	require.True(t, survivesAnyHalf(n.Network, header.Number, func(node *engine.Node) bool { return hasProof(n.Network, node, header.Number) }))
}

func TestEachOfTwoHubsForwardsAboutAThirdOfTheCopies(t *testing.T) {
	n := newForwardingNetwork(t, forwardingMemberCount)
	_, routes := n.releaseUntilPushed(t)
	for _, hub := range n.FullNodes {
		require.Greater(t, len(routes[hub]), forwardingMemberCount/5)
		require.Less(t, len(routes[hub]), forwardingMemberCount/2)
	}
}

func TestNearestMembersForwardTheOtherCopies(t *testing.T) {
	n := newForwardingNetwork(t, 100)
	_, routes := n.releaseUntilPushed(t)
	var roundTrips []time.Duration
	for _, member := range n.Members {
		roundTrips = append(roundTrips, n.Publisher.Machine.Peers.Get(member.ID).RoundTrip)
	}
	slices.Sort(roundTrips)
	for forwarder := range routes {
		if slices.Contains(n.Members, forwarder) {
			require.LessOrEqual(t, n.Publisher.Machine.Peers.Get(forwarder.ID).RoundTrip, roundTrips[len(roundTrips)/2])
		}
	}
}

func TestPublisherSendsTheCopiesItselfIfAllForwardersDie(t *testing.T) {
	n := newForwardingNetwork(t, forwardingMemberCount)
	header, routes := n.releaseUntilPushed(t)
	for forwarder := range routes {
		forwarder.Kill()
	}
	n.requireDurableCertificate(t, header)
}

func TestHoldersThatCannotExpandAnAbbreviationGetTheWholeCertificate(t *testing.T) {
	n := newForwardingNetwork(t, 12)
	n.lacksCommittee = true
	n.requireDurableCertificate(t, n.publisher.Release(1))
	require.True(t, n.pushes[0].Message.(*wire.CertificatePush).IsAbbreviated)
	require.False(t, n.pushes[len(n.pushes)-1].Message.(*wire.CertificatePush).IsAbbreviated)
}

// An expansion can take 14 ms, and a member's invalid push is no reason for a ban. So none may run on the event loop.
func TestAbbreviationIsExpandedInAJob(t *testing.T) {
	n := newForwardingNetwork(t, 12)
	hub, malformed := n.FullNodes[0], []byte{1}
	for _, push := range []wire.Message{
		&wire.CertificatePush{Certificate: malformed, IsAbbreviated: true}, &wire.CheckpointPush{Proof: malformed, IsAbbreviated: true},
	} {
		hasJob := false
		hub.Observe = func(step engine.Step) {
			if received, _ := step.Event.(core.MessageReceived); received.Message == push {
				hasJob = slices.ContainsFunc(step.Actions, func(action core.Action) bool { _, isJob := action.(core.RunJob); return isJob })
			}
		}
		hub.Inject(core.MessageReceived{Peer: n.Members[0].ID, Message: push})
		n.Run(time.Second)
		require.True(t, hasJob, "%T", push)
		require.False(t, hub.Machine.Peers.IsBanned(n.Members[0].ID))
	}
	hub.Inject(core.MessageReceived{Peer: n.Publisher.ID, Message: &wire.CertificatePush{Certificate: malformed, IsAbbreviated: true}})
	n.Run(time.Second)
	require.True(t, hub.Machine.Peers.IsBanned(n.Publisher.ID))
}

// Each confirmation is true, and arrives just before the publisher would notice a stall.
func TestForwardersThatPassOnOneCopyAtATimeReduceNoDurability(t *testing.T) {
	n := newForwardingNetwork(t, 100)
	n.isWithholding = true
	header, routes := n.releaseUntilPushed(t)
	first := n.pushes[0].Message.(*wire.CertificatePush)
	push := &wire.CertificatePush{Certificate: first.Certificate, IsAbbreviated: first.IsAbbreviated}
	for _, forwarder := range n.Nodes {
		for _, holder := range routes[forwarder] {
			if !n.publisher.IsCertified(header) {
				holder.Inject(core.MessageReceived{Peer: n.Publisher.ID, Message: push})
				n.Run(450 * time.Millisecond)
				require.True(t, hasCertificate(n.Network, holder, header.ID))
				n.injectConfirmation(header, forwarder, holder, holder.Key)
			}
		}
	}
	n.requireDurableCertificate(t, header)
}

func TestForwarderCannotConfirmForAHolder(t *testing.T) {
	n := newForwardingNetwork(t, forwardingMemberCount)
	header, routes := n.releaseUntilPushed(t)
	for forwarder, holders := range routes {
		for _, holder := range holders {
			holder.Store.SetWriteError(errors.New("disk is full"))
			n.injectConfirmation(header, forwarder, holder, forwarder.Key)
		}
	}
	for deadline := n.Now() + 2*protocoltest.Interval; !n.publisher.IsCertified(header); n.Run(10 * time.Millisecond) {
		require.Less(t, n.Now(), deadline)
	}
	require.True(t, n.publisher.Certified[header.ID].IsDurabilityReduced)
}

func TestInvalidPushOfThePublisherBansNoForwarder(t *testing.T) {
	n := newForwardingNetwork(t, forwardingMemberCount)
	forwarder, holder := n.FullNodes[0], n.Members[0]
	isReceived := false
	holder.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		_, isPush := received.Message.(*wire.CertificatePush)
		isReceived = isReceived || isPush
	}
	forwarder.Inject(core.MessageReceived{Peer: n.Publisher.ID, Message: &wire.CertificatePush{Certificate: []byte{1}, ForwardTo: holder.ID[:]}})
	n.Run(protocoltest.Interval)
	require.True(t, isReceived)
	require.False(t, holder.Machine.Peers.IsBanned(forwarder.ID))
}
