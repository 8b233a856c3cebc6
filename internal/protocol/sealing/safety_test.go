package sealing_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// testNetwork is a network whose publisher has a term.
type testNetwork struct {
	*protocoltest.Network
	t         *testing.T
	publisher *protocoltest.Signer
}

// startNetwork returns a network in which every node has accepted round 1.
func startNetwork(t *testing.T, memberCount, fullCount int) testNetwork {
	t.Helper()
	t.Parallel()
	n := testNetwork{Network: protocoltest.NewNetwork(t, memberCount, fullCount), t: t}
	n.publisher = n.NewSigner(n.Publisher)
	n.publisher.WaitForTerm()
	n.Run(protocoltest.Interval / 2)
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(1), n.Nodes...)
	n.Run(protocoltest.Interval / 2)
	return n
}

func (n testNetwork) waitForAcceptance(timeout time.Duration, header *round.Header, nodes ...*engine.Node) {
	n.t.Helper()
	isPending := func(node *engine.Node) bool { return !node.HasAccepted(header.ID) }
	n.RunUntil(timeout, func() bool { return !slices.ContainsFunc(nodes, isPending) })
	for _, node := range nodes {
		require.False(n.t, isPending(node), "node %d has not accepted round %d", node.Index, header.Number)
	}
}

func (n testNetwork) requireAwaitingSeal(header *round.Header, nodes ...*engine.Node) {
	n.t.Helper()
	for _, node := range nodes {
		require.True(n.t, protocoltest.IsAwaitingSeal(node, header.ID), "node %d, round %d", node.Index, header.Number)
		require.False(n.t, node.Machine.Rounds.IsUnavailable(header.Number), "node %d", node.Index)
	}
}

// releaseInPartition cuts the publisher off with nodes, and releases a round that they all sample.
func (n testNetwork) releaseInPartition(nodes ...*engine.Node) *round.Header {
	n.t.Helper()
	side := append([]*engine.Node{n.Publisher}, nodes...)
	protocoltest.SetPartition(1, side...)
	header := n.publisher.Release(1)
	n.Run(2 * protocoltest.Interval)
	n.requireAwaitingSeal(header, side...)
	return header
}

func TestRoundThatOnlyThePublisherHeldIsNeverAccepted(t *testing.T) {
	n := startNetwork(t, 24, 1)
	lost := n.releaseInPartition(n.Members[0])
	protocoltest.SetPartition(0, n.Nodes...)
	n.publisher.Restart(storetest.NewMemory())
	n.waitForAcceptance(protocoltest.Interval, n.publisher.ReleaseCertified(), n.Members[1:]...)
	n.Run(3 * protocoltest.Interval)
	require.True(t, protocoltest.IsAwaitingSeal(n.Members[0], lost.ID))
}

func TestRoundThatAKeyRotationRevokesIsNeverAccepted(t *testing.T) {
	n := startNetwork(t, 24, 1)
	base := n.Publisher.Machine.NewestHeader
	revoked := n.releaseInPartition(n.Members[0])
	// The partition ends after the suspension has fixed the base, and before the publisher hears of it.
	for _, change := range []networkfile.Change{
		{IsSuspended: true},
		{PublisherKey: identity.GetPublicKey(n.Members[1].Key), HasBase: true, BaseHeader: base.Encode()},
	} {
		require.NoError(t, n.SignUpdate(change))
		for _, node := range slices.Concat(n.FullNodes, n.Members[1:]) {
			node.Machine.SetNetwork(n.GetNetworkFile())
		}
		protocoltest.SetPartition(0, n.Nodes...)
		n.Run(6 * protocoltest.Interval)
		for _, node := range n.Members {
			require.True(t, protocoltest.IsAwaitingSeal(node, revoked.ID), "node %d", node.Index)
		}
	}
}

func TestCertifiedRoundOfAMinorityIsAcceptedOnlyAfterTheMajorityReturns(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startNetwork(t, 600, 4)
	first := n.publisher.WaitForCertificate(n.Publisher.Machine.NewestHeader)
	require.False(t, first.IsDurabilityReduced, "most holders are no voters, so the publisher must dial them")
	voters := slices.DeleteFunc(slices.Clone(n.Members), func(node *engine.Node) bool {
		return !n.Registry.GetCommittee().HasSeat(node.ID)
	})
	side := slices.Concat(n.FullNodes, voters[:140])
	header := n.releaseInPartition(side...)
	_, err := n.Publisher.Store.ReadCertificate(header.ID)
	require.NoError(t, err)

	status := n.Publisher.Machine.Sealing.GetStatus()
	require.Equal(t, header.Number, status.Round)
	require.Less(t, status.HeldColumnCount, round.DataColumnCount)
	require.Len(t, status.MissingSigners, 600-140)
	for _, node := range side {
		require.NotContains(t, status.MissingSigners, node.ID)
	}
	protocoltest.SetPartition(0, n.Nodes...)
	n.waitForAcceptance(3*protocoltest.Interval, header, n.Nodes...)
	require.Zero(t, n.Publisher.Machine.Sealing.GetStatus())
}

func TestNodesWhoseWritesFailDoNotAttest(t *testing.T) {
	n := startNetwork(t, 24, 1)
	for _, node := range n.Members[4:] {
		node.Store.SetWriteError(store.ErrClosed)
	}
	header := n.publisher.Release(1)
	n.Run(2 * protocoltest.Interval)
	n.requireAwaitingSeal(header, n.Members[:4]...)
	for _, node := range n.Members {
		node.Store.SetWriteError(nil)
	}
	n.waitForAcceptance(2*protocoltest.Interval, header, n.Nodes...)
}

// forgeAttestation returns the attestation of forger for all columns, with the node ID of victim.
func (n testNetwork) forgeAttestation(forger, victim *engine.Node, header *round.Header) []byte {
	tagKey := seal.DeriveMemberTagKey(header.NetworkID, forger.Key, n.GetParameters().PublisherKey)
	forged := seal.SignAttestation(forger.Key, tagKey, header.NetworkID, header.ID, round.AllColumns())
	return bytes.Replace(forged[:], forger.ID[:], victim.ID[:], 1)
}

// The voters' receipts suffice, so only the count of the custodians withholds the seal.
func TestHubCannotForgeTagsAndIsBannedForMoreThanItCanHaveRelayed(t *testing.T) {
	n := startNetwork(t, 24, 6)
	hub, absent := n.FullNodes[0], n.FullNodes[1:]
	protocoltest.KillAll(slices.Concat(absent, n.Members[18:])...)
	header := n.publisher.Release(1)
	n.Run(protocoltest.Interval)
	message := &wire.Attestations{Round: header.Number, HeaderHash: header.Hash[:]}
	for _, node := range absent {
		message.ShortAttestations = append(message.ShortAttestations, n.forgeAttestation(hub, node, header)[:seal.ShortAttestationBytes]...)
	}
	for _, messageCount := range []int{1, len(n.Nodes)} {
		for range messageCount {
			n.Publisher.Inject(core.MessageReceived{Peer: hub.ID, Message: message})
		}
		n.Run(time.Second)
		n.requireAwaitingSeal(header, n.Publisher)
		require.Equal(t, messageCount > 1, n.Publisher.Machine.Peers.IsBanned(hub.ID))
	}

	message = &wire.Attestations{Round: header.Number, HeaderHash: header.Hash[:]}
	for _, node := range absent {
		message.ShortAttestations = append(message.ShortAttestations, n.forgeAttestation(node, node, header)[:seal.ShortAttestationBytes]...)
	}
	n.Publisher.Inject(core.MessageReceived{Peer: n.Members[0].ID, Message: message})
	n.waitForAcceptance(time.Second, header, n.Publisher)
}

func TestForgeriesSealNothingAndBanTheirSender(t *testing.T) {
	n := startNetwork(t, 24, 1)
	hub, forgers, parameters := n.FullNodes[0], n.Members[:3], n.GetParameters()
	header := n.releaseInPartition(append([]*engine.Node{hub}, forgers...)...)
	attestations := &wire.Attestations{Round: header.Number, HeaderHash: header.Hash[:]}
	for _, node := range n.Members {
		attestations.Attestations = append(attestations.Attestations, n.forgeAttestation(forgers[0], node, header)...)
	}
	forgedSeal := seal.Sign(parameters, forgers[1].Key, header.ID, false)
	request := seal.Request{ChainHeight: header.Number, Rounds: []round.ID{header.ID}}.Sign(parameters, forgers[2].Key)
	messages := []wire.Message{
		attestations, &wire.Seals{Seals: forgedSeal[:]}, &wire.AttestationRequest{Request: request},
	}
	for _, target := range []*engine.Node{hub, n.Publisher} {
		for index, message := range messages {
			target.Inject(core.MessageReceived{Peer: forgers[index].ID, Message: message})
			n.Run(time.Second)
			require.True(t, target.Machine.Peers.IsBanned(forgers[index].ID), "%T", message)
		}
		n.requireAwaitingSeal(header, target)
	}
	require.False(t, n.Publisher.Machine.Peers.IsBanned(hub.ID))
}

func TestRoundOfAPublisherFromBeforeSealsIsAcceptedWithoutOne(t *testing.T) {
	n := startNetwork(t, 24, 1)
	term := &n.publisher.Terms[len(n.publisher.Terms)-1].Term
	term.Counter, term.Nonce = term.Counter+1, 1
	header := n.publisher.Release(1)
	n.waitForAcceptance(protocoltest.Interval, header, n.Members...)
	_, err := n.Members[0].Store.ReadSeal(header.ID)
	require.ErrorIs(t, err, store.ErrNotFound)
}
