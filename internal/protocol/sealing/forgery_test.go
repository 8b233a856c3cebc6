package sealing_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// startDenseNetwork returns a network in which every column has at least five ordinary
// custodians. The first two members have 8 columns.
func startDenseNetwork(t *testing.T) testNetwork {
	n := startNetwork(t, 24, 1)
	for _, node := range n.Members[2:] {
		node.Inject(discovery.CustodyOffered{GroupCount: 72})
	}
	n.Run(2 * protocoltest.Interval)
	for column := range round.ColumnCount {
		require.GreaterOrEqual(t, len(n.Directory.ListCustodians(column)), 5)
	}
	return n
}

// forgeSeal gives member a seal of header that no attestations justify.
func (n testNetwork) forgeSeal(header *round.Header, member *engine.Node) {
	config := n.Publisher.Machine.Config
	forged := seal.Sign(config.Parameters, config.PublisherPrivateKey, header.ID, false)
	member.Inject(core.MessageReceived{Peer: n.Publisher.ID, Message: &wire.Seals{Seals: forged[:]}})
	n.Run(protocoltest.Interval)
	_, err := member.Store.ReadSeal(header.ID)
	require.NoError(n.t, err)
}

// The full-custody node stands for the publisher's second identity.
func TestFalseSealOfThePublisherDoesNotMakeAMemberAccept(t *testing.T) {
	n := startDenseNetwork(t)
	member := n.Members[0]
	header := n.releaseInPartition(member, n.FullNodes[0])
	n.forgeSeal(header, member)
	n.requireAwaitingSeal(header, member)
	protocoltest.RestartWithDisk(member, member.Store)
	n.Run(2 * protocoltest.Interval)
	n.requireAwaitingSeal(header, member)

	protocoltest.SetPartition(0, n.Nodes...)
	n.waitForAcceptance(3*protocoltest.Interval, header, n.Nodes...)
}

// The full-custody nodes stand for the publisher's further identities.
func TestThreeColludersDoNotMakeAMemberOfALargeNetworkAccept(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startNetwork(t, 192, 2)
	member := n.Members[0]
	header := n.releaseInPartition(member, n.FullNodes[0], n.FullNodes[1])
	n.forgeSeal(header, member)
	n.requireAwaitingSeal(header, member)

	// The member returns after the hubs and half of the members have failed.
	protocoltest.SetPartition(0, n.Publisher, n.FullNodes[0], n.FullNodes[1])
	n.waitForAcceptance(3*protocoltest.Interval, header, n.Members[1:]...)
	protocoltest.KillAll(slices.Concat([]*engine.Node{n.Publisher}, n.FullNodes, n.Members[96:])...)
	protocoltest.SetPartition(0, member)
	n.waitForAcceptance(3*protocoltest.Interval, header, member)
}

func TestTermWithoutSealsStillNeedsReceipts(t *testing.T) {
	n := startDenseNetwork(t)
	member := n.Members[0]
	term := &n.publisher.Terms[len(n.publisher.Terms)-1].Term
	term.Counter, term.Nonce = term.Counter+1, 1
	protocoltest.SetPartition(1, n.Publisher, member)
	header := n.publisher.Release(1)
	n.Run(2 * protocoltest.Interval)
	require.False(t, member.HasAccepted(header.ID))

	protocoltest.SetPartition(0, n.Nodes...)
	n.waitForAcceptance(3*protocoltest.Interval, header, n.Members...)
}

func TestFalseSealDoesNotMakeAMemberOfASmallNetworkAccept(t *testing.T) {
	n := startNetwork(t, 24, 1)
	member := n.Members[0]
	header := n.releaseInPartition(member)
	n.forgeSeal(header, member)
	n.requireAwaitingSeal(header, member)
}

// Full disks stand for custodians that the publisher starves, and the full-custody nodes for its further identities.
func TestFalseSealOfARoundThatStarvesTheCustodiansIsNotAccepted(t *testing.T) {
	for name, fullCount := range map[string]int{"one identity": 0, "three identities": 2} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 24, fullCount)
			member, starved := n.Members[0], n.Members[1:]
			for _, node := range starved {
				node.Inject(discovery.CustodyOffered{GroupCount: 8 + 8*fullCount})
			}
			n.Run(2 * protocoltest.Interval)
			for _, node := range starved {
				node.Store.SetWriteError(errors.New("disk is full"))
			}
			header := n.publisher.Release(1)
			n.Run(protocoltest.Interval)
			n.forgeSeal(header, member)
			n.Run(5 * protocoltest.Interval)
			n.requireAwaitingSeal(header, member)

			for _, node := range starved {
				node.Store.SetWriteError(nil)
			}
			n.waitForAcceptance(3*protocoltest.Interval, header, n.Members...)
		})
	}
}

func TestReturningMemberDoesNotWaitForAPublisherWithAFullDisk(t *testing.T) {
	n := startNetwork(t, 16, 0)
	returning := n.Members[0]
	returning.Kill()
	header := n.publisher.Release(1)
	n.waitForAcceptance(2*protocoltest.Interval, header, n.Members[1:]...)
	n.Publisher.Kill()
	disk := storetest.NewMemory()
	protocoltest.RestartWithDisk(n.Publisher, disk)
	n.Run(time.Millisecond)
	disk.SetWriteError(errors.New("disk is full"))
	returning.Start()
	n.waitForAcceptance(3*protocoltest.Interval, header, returning)
	require.NotNil(t, returning.Machine.Peers.Get(n.Publisher.ID))
}

// Full disks stand for a backfill that takes days.
func TestVerdictOfAnEarlierRoundDoesNotWaitForOtherJoiners(t *testing.T) {
	n := startNetwork(t, 4, 2)
	header := n.publisher.Release(1)
	for range 4 {
		n.Run(protocoltest.Interval)
		n.publisher.Release(0)
	}
	for range 5 {
		joiner := n.StartMember(120)
		n.Run(time.Millisecond)
		joiner.Store.SetWriteError(errors.New("disk is full"))
	}
	member := n.StartMember(8)
	n.Run(protocoltest.Interval)
	require.False(t, member.HasAccepted(header.ID))
	member.Inject(backfill.VerdictRequested{Number: header.Number})
	n.waitForAcceptance(2*protocoltest.Interval, header, member)
}

func TestReturningMemberAcceptsAfterHalfOfTheMembersAndAllHubsHaveFailed(t *testing.T) {
	n := startDenseNetwork(t)
	returning := n.Members[0]
	returning.Kill()
	header := n.publisher.Release(1)
	n.waitForAcceptance(protocoltest.Interval, header, n.Members[1:]...)
	protocoltest.KillAll(slices.Concat([]*engine.Node{n.Publisher}, n.FullNodes, n.Members[12:])...)
	returning.Start()
	n.waitForAcceptance(2*protocoltest.Interval, header, returning)
}

func TestMemberWithoutTheColumnsDoesNotRepeatItsRequestsForReceipts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startDenseNetwork(t)
	member, config := n.Members[0], n.Publisher.Machine.Config
	header := n.releaseInPartition()
	requests := protocoltest.CollectSent[*wire.ReceiptSetRequest](member)
	forged := seal.Sign(config.Parameters, config.PublisherPrivateKey, header.ID, false)
	for _, message := range []wire.Message{&wire.HeaderPush{Header: header.Encode()}, &wire.Seals{Seals: forged[:]}} {
		member.Inject(core.MessageReceived{Peer: n.FullNodes[0].ID, Message: message})
		n.Run(time.Second)
	}
	n.Run(6 * protocoltest.Interval)
	require.NotEmpty(t, *requests)
	*requests = nil
	n.Run(6 * protocoltest.Interval)
	require.Empty(t, *requests)
}

// A server disconnects a peer with too many unfinished requests.
func TestRequestsToAHubWithABlockedDiskDoNotGrowWithTheBacklog(t *testing.T) {
	const roundCount = 120
	n := startNetwork(t, 6, 1)
	returning, hub := n.Members[0], n.FullNodes[0]
	returning.Kill()
	var headers []*round.Header
	for range roundCount {
		headers = append(headers, n.publisher.Release(1))
		n.Run(time.Second)
	}
	hub.DiskDelay = time.Hour
	queuedCount := 0
	hub.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if _, isRequest := received.Message.(*wire.CertificateRequest); isRequest && received.Peer == returning.ID {
			queuedCount++
		}
	}
	returning.Start()
	for _, header := range headers {
		n.waitForAcceptance(10*time.Minute, header, returning)
	}
	require.Positive(t, queuedCount)
	require.Less(t, queuedCount, roundCount/2)
}

func TestManyHubsWithFullDisksDoNotHoldBackAcceptance(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startNetwork(t, 32, 24)
	for _, node := range n.Members {
		node.Inject(discovery.CustodyOffered{GroupCount: 120})
	}
	n.Run(2 * protocoltest.Interval)
	for _, hub := range n.FullNodes {
		hub.Store.SetWriteError(errors.New("disk is full"))
	}
	n.waitForAcceptance(protocoltest.Interval/2, n.publisher.Release(1), n.Members...)
}
