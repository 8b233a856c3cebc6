package certification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// newOldChain returns a network that has committed 30 rounds, and the old ones of those.
func newOldChain(t *testing.T) (network *protocoltest.Network, old []*round.Header) {
	t.Parallel()
	network, publisher := newDenseNetwork(t, 16, 1, 8)
	for range 30 {
		old = append(old, publisher.ReleaseCommitted())
	}
	network.Run(2 * protocoltest.Interval)
	return network, old[:network.Publisher.Machine.GetFirstNewRound()-1]
}

// requireAttachments checks that node has all seals of old, and exactly the certificates of which it is a holder.
func requireAttachments(t *testing.T, network *protocoltest.Network, node *engine.Node, old []*round.Header) {
	t.Helper()
	for _, header := range old {
		expected, _ := network.Publisher.Store.ReadSeal(header.ID)
		stored, err := node.Store.ReadSeal(header.ID)
		require.NoError(t, err)
		require.Equal(t, expected, stored)
		_, variant, _ := store.FindVariant(node.Store, header.ID)
		require.Equal(t, certificate.IsHolder(network.Directory, node.ID, header.Number), variant.IsCertified, "round %d", header.Number)
		require.Equal(t, variant.IsCertified, hasCertificate(network, node, header.ID))
	}
}

// replyRewriter changes each AttachmentsReply that a machine sends.
type replyRewriter struct {
	*protocol.Machine
	rewrite func(*wire.AttachmentsReply)
}

func (r replyRewriter) Step(clock core.Clock, event core.Event) []core.Action {
	actions := r.Machine.Step(clock, event)
	for _, action := range actions {
		send, _ := action.(core.Send)
		if reply, isReply := send.Message.(*wire.AttachmentsReply); isReply {
			r.rewrite(reply)
		}
	}
	return actions
}

func rewriteReplies(network *protocoltest.Network, nodes []*engine.Node, rewrite func(*wire.AttachmentsReply)) {
	for _, node := range nodes {
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return replyRewriter{machine, rewrite} }
		protocoltest.RestartWithDisk(node, node.Store)
	}
	network.Run(protocoltest.Interval)
}

func TestOldSealsAndCertificatesAreCountedAndArriveInBatches(t *testing.T) {
	network, old := newOldChain(t)
	member, maxSealCount, maxCertificateCount, heldCount := network.Members[0], 0, 0, 0
	var singleRounds []round.Number
	member.Observe = func(step engine.Step) {
		missing := member.Machine.Backfill.GetStatus().Missing
		if missing.Headers == 0 {
			maxSealCount, maxCertificateCount = max(maxSealCount, missing.Seals), max(maxCertificateCount, missing.Certificates)
		}
		for _, action := range step.Actions {
			switch send, _ := action.(core.Send); request := send.Message.(type) {
			case *wire.CertificateRequest:
				singleRounds = append(singleRounds, request.Round)
			case *wire.SealRequest:
				singleRounds = append(singleRounds, request.ListRounds()[0].Number)
			}
		}
	}
	protocoltest.RestartWithDisk(member, storetest.NewMemory())
	waitUntilComplete(t, network, member)
	requireAttachments(t, network, member, old)
	for _, header := range old {
		if hasCertificate(network, member, header.ID) {
			heldCount++
		}
	}
	require.Equal(t, []int{len(old), heldCount}, []int{maxSealCount, maxCertificateCount})
	require.Greater(t, slices.Min(singleRounds), old[len(old)-1].Number)

	fetchedCount := 0
	member.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		switch received.Message.(type) {
		case *wire.AttachmentsReply, *wire.CertificateReply, *wire.Chunk:
			fetchedCount++
		}
	}
	protocoltest.RestartWithDisk(member, member.Store)
	waitUntilComplete(t, network, member)
	require.Zero(t, fetchedCount)
}

func TestForgedAttachmentsAreNotStored(t *testing.T) {
	network, old := newOldChain(t)
	member, forgers := network.Members[0], network.Members[1:]
	rewriteReplies(network, forgers, func(reply *wire.AttachmentsReply) {
		for index, attachment := range reply.Attachments {
			reply.Attachments[index] = slices.Clone(attachment)
			reply.Attachments[index][len(attachment)-1] ^= 1
		}
	})
	banCount := 0
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if disconnect, _ := action.(core.Disconnect); disconnect.IsBan {
				banCount++
			}
		}
	}
	protocoltest.RestartWithDisk(member, storetest.NewMemory())
	waitUntilComplete(t, network, member)
	requireAttachments(t, network, member, old)
	require.Positive(t, banCount)
}

func TestAttachmentsThatAllBatchesLackAreSoughtOneByOne(t *testing.T) {
	network, old := newOldChain(t)
	member := network.Members[0]
	rewriteReplies(network, network.Nodes, func(reply *wire.AttachmentsReply) { reply.Attachments = nil })
	protocoltest.RestartWithDisk(member, storetest.NewMemory())
	waitUntilComplete(t, network, member)
	requireAttachments(t, network, member, old)
}

// storeHeadersOnly replaces the rounds of a stopped node's disk by their headers, and keeps its state.
func storeHeadersOnly(t *testing.T, network *protocoltest.Network, node *engine.Node) {
	oldest, newest := node.Store.GetBounds()
	rounds, err := node.Store.ListRounds(oldest, newest)
	require.NoError(t, err)
	require.NoError(t, node.Store.PruneBefore(newest+1))
	require.NoError(t, node.Store.LowerOldest(oldest))
	for _, stored := range rounds {
		header, err := network.Publisher.Store.ReadHeader(round.ID{Number: stored.Number, Hash: stored.Variants[0].Hash})
		require.NoError(t, err)
		require.NoError(t, node.Store.Commit(store.Batch{Header: header}))
	}
}

func TestCertificateThatAwaitsItsBatchIsNotCalledAbsent(t *testing.T) {
	network, old := newOldChain(t)
	member := network.FullNodes[0]
	protocoltest.KillAll(network.Nodes...)
	storeHeadersOnly(t, network, member)
	member.Start()
	client := network.ConnectClients(member, 1)[0]
	for range 20 {
		client.Send(&wire.CertificateRequest{RequestId: 1, Round: old[3].Number, HeaderHash: old[3].Hash[:]})
		network.Run(time.Second)
	}
	require.Len(t, client.CertificateReplies, 20)
	require.False(t, slices.ContainsFunc(client.CertificateReplies, (*wire.CertificateReply).GetIsAbsent))
}

func TestPartOfTheDirectoryCausesNoFurtherCertificates(t *testing.T) {
	network, old := newOldChain(t)
	member := network.Members[0]
	member.Kill()
	storeHeadersOnly(t, network, member)
	whole := network.Directory
	network.Directory = membership.NewDirectory([]*membership.Record{member.Record, network.FullNodes[0].Record, network.Publisher.Record})
	member.Start()
	network.Run(protocoltest.Interval / 2)
	network.Directory = whole
	require.Len(t, member.Machine.Directory.ListRecords(), 3)
	member.Inject(core.DirectoryChanged{Directory: whole})
	waitUntilComplete(t, network, member)
	requireAttachments(t, network, member, old)
}
