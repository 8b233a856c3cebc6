package certification_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// newNetwork returns a network whose members have all granted the publisher's term.
func newNetwork(t *testing.T, memberCount, fullCount int) (*protocoltest.Network, *protocoltest.Signer) {
	t.Helper()
	network := protocoltest.NewNetwork(t, memberCount, fullCount)
	publisher := network.NewSigner(network.Publisher)
	publisher.WaitForTerm()
	network.Run(protocoltest.Interval)
	return network, publisher
}

func hasCertificate(network *protocoltest.Network, node *engine.Node, id round.ID) bool {
	encoded, _ := node.Store.ReadCertificate(id) // Verify fails without one.
	verified, err := certificate.Verify(network.GetNetworkFile(), encoded)
	return err == nil && verified.Header.ID == id
}

func TestCertifiedRoundOutlivesThePublisherAndAllFullCustodyNodes(t *testing.T) {
	network, publisher := newNetwork(t, 32, 2)
	var snapshots []*storetest.Memory
	header := publisher.Release(8)
	for !publisher.IsCertified(header) {
		require.Less(t, network.Now(), time.Minute)
		// The last snapshots precede the notice.
		snapshots = nil
		for _, member := range network.Members {
			snapshots = append(snapshots, member.Store.Clone())
		}
		network.Run(5 * time.Millisecond)
	}
	require.False(t, publisher.Certified[header.ID].IsDurabilityReduced)
	protocoltest.KillAll(network.Nodes...)
	for index, member := range network.Members {
		protocoltest.RestartWithDisk(member, snapshots[index])
	}
	network.Headers = append(network.Headers, header)
	network.WaitForCustody(2*time.Minute, network.Members...)
	network.Run(5 * time.Minute)
	for _, holder := range certificate.ListHolders(network.Directory, header.Number, certificate.MinHolderCount) {
		require.True(t, hasCertificate(network, network.GetNode(holder.NodeID), header.ID))
	}
}

func TestRoundsOfAnOutageAreCertifiedWhenTheQuorumReturns(t *testing.T) {
	network, publisher := newNetwork(t, 7, 1)
	protocoltest.KillAll(network.Members[:4]...)
	var headers []*round.Header
	for range 80 {
		headers = append(headers, publisher.Release(1))
		network.Run(protocoltest.Interval / 4)
	}
	require.Empty(t, publisher.Certified)
	require.True(t, protocoltest.IsAwaitingSeal(network.Members[6], headers[79].ID), "only acceptance waits for a quorum")
	network.Members[0].Start()
	for _, header := range headers {
		require.True(t, publisher.WaitForCertificate(header).IsDurabilityReduced)
	}
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return network.Members[6].HasAccepted(headers[79].ID) }))
}

func TestQuorumThatCoversTooFewColumnsCertifiesNothingUntilCustodyRises(t *testing.T) {
	network, publisher := newNetwork(t, 7, 0)
	header := publisher.Release(1)
	network.Run(time.Minute)
	require.False(t, publisher.IsCertified(header))
	require.True(t, network.Members[6].HasAccepted(header.ID), "acceptance does not wait for a certificate")
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Message, "56 columns")

	network.Members[0].Inject(discovery.CustodyOffered{GroupCount: round.DataColumnCount})
	publisher.WaitForCertificate(header)
	require.True(t, hasCertificate(network, publisher.Node, header.ID))
}

func TestWithheldRoundGetsNoCertificate(t *testing.T) {
	network, publisher := newNetwork(t, 8, 1)
	var released round.ColumnSet
	for _, member := range network.Members[:7] {
		released = released.Union(member.Record.Columns)
	}
	built := publisher.SignRound(1)
	batch := built.GetBatch(released)
	require.NoError(t, publisher.Store.Commit(batch))
	publisher.Inject(core.RoundReleased{Header: built.Header, Columns: slices.Concat(batch.Columns...)})
	network.Headers = append(network.Headers, built.Header)
	network.WaitForCustody(time.Minute, network.Members[:7]...)
	network.Run(time.Minute)
	require.False(t, publisher.IsCertified(built.Header))
}

func TestQuorumOfFullCustodyNodesWaitsForOrdinaryMembers(t *testing.T) {
	network, publisher := newNetwork(t, 10, 11)
	for _, member := range network.Members {
		member.DiskDelay = time.Second
	}
	require.False(t, publisher.WaitForCertificate(publisher.Release(1)).IsDurabilityReduced)

	for _, member := range network.Members {
		member.Store.SetWriteError(errors.New("disk is full"))
	}
	require.True(t, publisher.WaitForCertificate(publisher.Release(1)).IsDurabilityReduced)
}

func TestOnlyHoldersRetainCertificatesAndTheyBackfillThem(t *testing.T) {
	network, publisher := newNetwork(t, 32, 1)
	var headers []*round.Header
	for range 6 {
		headers = append(headers, publisher.ReleaseCertified())
	}
	network.Run(protocoltest.Interval)
	holder := network.GetNode(certificate.ListHolders(network.Directory, 1, 1)[0].NodeID)
	publisher.Kill()
	protocoltest.RestartWithDisk(holder, storetest.NewMemory())
	protocoltest.RestartWithDisk(network.FullNodes[0], storetest.NewMemory())
	network.Run(3 * time.Minute)
	for _, header := range headers {
		for _, node := range network.Nodes {
			require.Equal(t, certificate.IsHolder(network.Directory, node.ID, header.Number), hasCertificate(network, node, header.ID))
		}
	}
}

func TestPublisherAcceptsItsOwnRoundOnlyWithACertificate(t *testing.T) {
	network, publisher := newNetwork(t, 2, 1)
	protocoltest.SetPartition(1, publisher.Node)
	delayed := publisher.Release(1)
	network.Run(2 * protocoltest.Interval)
	require.False(t, publisher.HasAccepted(delayed.ID))
	protocoltest.SetPartition(0, publisher.Node)
	publisher.WaitForCertificate(delayed)
	network.Run(protocoltest.Interval)
	require.True(t, publisher.HasAccepted(delayed.ID))

	protocoltest.SetPartition(1, publisher.Node)
	isolated := publisher.Release(1)
	network.Run(time.Second)
	publisher.Restart(publisher.Store)
	network.Run(2 * protocoltest.Interval)
	require.False(t, publisher.HasAccepted(isolated.ID))
}

func TestServerAnswersEveryRequestOfABurst(t *testing.T) {
	network, publisher := newNetwork(t, 1, 1)
	header := publisher.ReleaseCertified()
	client := network.ConnectClients(network.Members[0], 1)[0]
	for requestID := range uint64(100) {
		client.Send(&wire.CertificateRequest{RequestId: requestID, Round: 1 + requestID%2, HeaderHash: header.Hash[:]})
	}
	network.Run(protocoltest.Interval)
	replies := client.CertificateReplies
	require.Len(t, replies, 100)
	for _, reply := range replies {
		require.Equal(t, reply.RequestId%2 == 0, len(reply.Certificate) > 0)
		require.False(t, reply.IsAbsent, "a node without the header knows nothing about its certificate")
	}
}

func TestMemberWithoutTheCertificateSuppliesTheSeal(t *testing.T) {
	network, publisher := newNetwork(t, 32, 1)
	header := publisher.ReleaseCertified()
	network.Run(time.Second)
	index := slices.IndexFunc(network.Members, func(member *engine.Node) bool {
		return !hasCertificate(network, member, header.ID)
	})
	client := network.ConnectClients(network.Members[index], 1)[0]
	client.Send(&wire.CertificateRequest{RequestId: 1, Round: header.Number, HeaderHash: header.Hash[:]})
	network.Run(protocoltest.Interval)
	require.Len(t, client.CertificateReplies[0].Seal, seal.Bytes)
	require.Equal(t, header.ID, (*seal.Seal)(client.CertificateReplies[0].Seal).GetRound())
}

func TestFullDiskAtThePublisherDoesNotDelayACertificate(t *testing.T) {
	_, publisher := newNetwork(t, 1, 1)
	header := publisher.Release(1)
	publisher.Store.SetWriteError(errors.New("disk is full"))
	publisher.WaitForCertificate(header)
}

func TestOldestRoundIsAbortedAfterAnOutageThatOutlastedThePendingRounds(t *testing.T) {
	network, publisher := newNetwork(t, 0, 1)
	protocoltest.SetPartition(1, publisher.Node)
	dropped := publisher.Release(0)
	for range 4096 {
		publisher.Release(0)
		network.Run(10 * time.Millisecond)
	}
	protocoltest.SetPartition(0, publisher.Node)
	isDecided := func() bool { return publisher.Checkpoint.Round.Number > dropped.Number }
	require.True(t, network.RunUntil(2*time.Minute, isDecided))
	require.False(t, publisher.IsCertified(dropped) || publisher.IsCounted(dropped))
}
