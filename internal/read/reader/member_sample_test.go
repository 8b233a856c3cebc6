package reader_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

const pagedMemberCount = membership.MaxUnpagedMemberCount + 1

// lazyNetwork starts each node at its first packet. Node 0 is the only bootstrap node.
type lazyNetwork struct {
	*readertest.Network
	client *reader.Reader
	// isDown and prepareNode are set before the client's first call.
	isDown      func(index int) bool
	prepareNode func(*readertest.Node)
}

func runLazyNetwork(t *testing.T, memberCount int, run func(*testing.T, *lazyNetwork)) {
	runSynctest(t, func(t *testing.T) {
		options := provision.Options{Settings: settings, Seed: provision.NewSeed(1), HasRandomIdentities: true}
		for index := range memberCount {
			address := fmt.Sprintf("/ip4/127.0.0.1/udp/%d/quic-v1", index+1)
			options.Nodes = append(options.Nodes, provision.NodeOptions{Addresses: []string{address}, IsBootstrap: index == 0})
		}
		n := &lazyNetwork{Network: readertest.NewNetwork(t, options), isDown: func(int) bool { return false }, prepareNode: func(*readertest.Node) {}}
		sockets, starts := &memoryNetwork{lastPort: memberCount}, make([]sync.Once, memberCount)
		sockets.onPacket = func(port int) {
			if index := port - 1; index < memberCount && !n.isDown(index) {
				starts[index].Do(func() { n.prepareNode(n.StartNode(index, sockets.openSocketAt(port))) })
			}
		}
		var err error
		n.client, err = reader.Open(reader.Options{Network: n.File, Timeout: 10 * time.Second, PacketConn: sockets.openSocket()})
		require.NoError(t, err)
		defer n.client.Close()
		run(t, n)
	})
}

func (n *lazyNetwork) encodeCertificate(header *round.Header) []byte {
	formed := certificate.Certificate{Header: header, Committee: n.Registry.GetCommittee()}
	for _, node := range n.Nodes {
		if formed.Committee.HasSeat(node.NodeID) {
			formed.Receipts = append(formed.Receipts, certificate.SignReceipt(node.PrivateKey, header, round.AllColumns()))
		}
	}
	return formed.Encode()
}

// hideColumn makes the bootstrap node omit the custodians of column, and returns one of them.
func (n *lazyNetwork) hideColumn(column int) *membership.Record {
	n.IsHidden = func(node *readertest.Node, record *membership.Record) bool {
		return node.Record.NodeID == n.Nodes[0].NodeID && record.Columns.Has(column)
	}
	return membership.NewDirectory(n.Records).ListCustodians(column)[0]
}

func TestSampleServesReadsThatSucceed(t *testing.T) {
	runLazyNetwork(t, pagedMemberCount, func(t *testing.T, n *lazyNetwork) {
		header := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm(), 1)
		proof, encoded := n.SignProof(header.ID), n.encodeCertificate(header)
		n.prepareNode = func(node *readertest.Node) {
			node.Proof.Store(proof)
			node.Certificates.Store(header.Hash, encoded)
		}
		require.NoError(t, n.client.ConfirmConfiguration(t.Context()))
		require.True(t, n.client.GetConfigurationCheck().IsConfirmed)
		committed, err := n.client.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		require.Equal(t, header.ID, committed.Round)
		_, err = n.client.ReadCertificate(t.Context(), header)
		require.NoError(t, err)
		result, err := n.client.SampleHeader(t.Context(), header, reader.DefaultSampleCount)
		require.NoError(t, err)
		require.True(t, result.IsAvailable())
		require.Zero(t, n.RegistryRequestCount.Load())

		directory, err := n.client.GetDirectory(t.Context())
		require.NoError(t, err)
		require.Len(t, directory.ListRecords(), pagedMemberCount)
	})
}

func TestCheckpointOfOneHolderOutsideTheSampleIsFound(t *testing.T) {
	runLazyNetwork(t, pagedMemberCount, func(t *testing.T, n *lazyNetwork) {
		first := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm(), 1)
		second := n.ReleaseInTerm(first.ID, n.GetFirstTerm(), 2)
		older, newer, holder := n.SignProof(first.ID), n.SignProof(first.ID, second.ID), n.hideColumn(2)
		n.prepareNode = func(node *readertest.Node) {
			if node.Proof.Store(older); node.Record == holder {
				node.Proof.Store(newer)
			}
		}
		committed, err := n.client.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		require.Equal(t, second.ID, committed.Round)
	})
}

func TestCertificateOfOneHolderOutsideTheSampleIsFound(t *testing.T) {
	runLazyNetwork(t, pagedMemberCount, func(t *testing.T, n *lazyNetwork) {
		header := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm(), 1)
		encoded, holder := n.encodeCertificate(header), n.hideColumn(1)
		n.prepareNode = func(node *readertest.Node) {
			if node.Record == holder {
				node.Certificates.Store(header.Hash, encoded)
			}
		}
		_, err := n.client.ReadCertificate(t.Context(), header)
		require.NoError(t, err)
	})
}

func TestColumnThatTheSampleLacksIsRead(t *testing.T) {
	runLazyNetwork(t, pagedMemberCount, func(t *testing.T, n *lazyNetwork) {
		header := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm(), 1)
		n.hideColumn(round.AllColumns().Subtract(n.Records[0].Columns).List()[0])
		result, err := n.client.SampleHeader(t.Context(), header, round.ColumnCount)
		require.NoError(t, err)
		require.Empty(t, result.Missing.List())
	})
}

// Stale nodes that list only each other would all confirm the old configuration.
func TestSampleWithFewRecordsConfirmsNothing(t *testing.T) {
	runLazyNetwork(t, pagedMemberCount, func(t *testing.T, n *lazyNetwork) {
		n.IsHidden = func(_ *readertest.Node, record *membership.Record) bool { return record.NodeID[31]%4 > 0 }
		require.NoError(t, n.client.ConfirmConfiguration(t.Context()))
		check := n.client.GetConfigurationCheck()
		require.False(t, check.IsConfirmed)
		require.Equal(t, pagedMemberCount, check.MemberCount)
		require.Less(t, check.KnownCount, pagedMemberCount/3)
	})
}

func TestOlderRegistryOfOneNodeDoesNotReplaceTheSample(t *testing.T) {
	runLazyNetwork(t, pagedMemberCount, func(t *testing.T, n *lazyNetwork) {
		older, err := membership.SignRegistry(n.RegistryKey, n.File.NetworkID, 1, n.Registry.ListMembers()[:5])
		require.NoError(t, err)
		n.Registry, err = membership.SignRegistry(n.RegistryKey, n.File.NetworkID, 2, n.Registry.ListMembers())
		require.NoError(t, err)
		require.NoError(t, n.client.ConfirmConfiguration(t.Context()))
		n.NextRegistry.Store(older)
		directory, err := n.client.GetDirectory(t.Context())
		require.NoError(t, err)
		require.Len(t, directory.ListRecords(), pagedMemberCount)
	})
}
