package sealing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// raiseCustody gives six members so many columns that they are most custodians of most columns.
func (n testNetwork) raiseCustody() (largeMembers []*engine.Node) {
	for _, node := range n.Members[:6] {
		node.Inject(discovery.CustodyOffered{GroupCount: 120})
	}
	n.Run(protocoltest.Interval)
	return n.Members[:6]
}

// requireCustodianMajority checks that the attestations of the publisher and nodes satisfy seal.Tally.
func (n testNetwork) requireCustodianMajority(nodes ...*engine.Node) {
	n.t.Helper()
	require.True(n.t, seal.CountSigners(n.Directory, 2, func(record *membership.Record) bool {
		return record.NodeID == n.Publisher.ID || slices.Contains(nodes, n.GetNode(record.NodeID))
	}).CanSeal())
}

func (n testNetwork) requireNoSeal(header *round.Header) {
	n.t.Helper()
	for _, node := range n.Nodes {
		_, err := node.Store.ReadSeal(header.ID)
		require.ErrorIs(n.t, err, store.ErrNotFound, "node %d", node.Index)
	}
}

func TestCustodianMajorityWithoutAVoterQuorumSealsNothing(t *testing.T) {
	n := startNetwork(t, 20, 1)
	largeMembers := n.raiseCustody()
	n.requireCustodianMajority(largeMembers...)
	header := n.releaseInPartition(largeMembers...)
	protocoltest.SetPartition(0, n.Nodes...)
	n.waitForAcceptance(2*protocoltest.Interval, header, n.Nodes...)
}

func TestFullCustodyNodesDoNotSealAloneWhileAColumnHasNoOrdinaryCustodian(t *testing.T) {
	n := startNetwork(t, 15, 2)
	n.requireCustodianMajority(n.FullNodes...)
	n.requireNoSeal(n.releaseInPartition(n.FullNodes...))
}

func TestSupersededRoundIsNeverSealed(t *testing.T) {
	n := startNetwork(t, 20, 1)
	standby := n.StartStandby()
	largeMembers := n.raiseCustody()
	n.requireCustodianMajority(largeMembers...)
	superseded := n.releaseInPartition(largeMembers...)
	require.Equal(t, superseded.Number, standby.ReleaseCertified().Number)
	protocoltest.SetPartition(0, n.Nodes...)
	n.Run(2 * protocoltest.Interval)
	n.waitForAcceptance(protocoltest.Interval, standby.ReleaseCommitted(), n.Nodes...)

	attestations := &wire.Attestations{Round: superseded.Number, HeaderHash: superseded.Hash[:]}
	for _, node := range n.Nodes {
		tagKey := seal.DeriveMemberTagKey(superseded.NetworkID, node.Key, n.GetParameters().PublisherKey)
		signed := seal.SignAttestation(node.Key, tagKey, superseded.NetworkID, superseded.ID, node.Record.Columns)
		attestations.Attestations = append(attestations.Attestations, signed[:]...)
	}
	standby.Inject(core.HeaderVerified{Header: superseded})
	standby.Inject(core.MessageReceived{Peer: n.FullNodes[0].ID, Message: attestations})
	n.Run(protocoltest.Interval)
	n.requireNoSeal(superseded)
}

func TestUnsealedRoundsOfSeveralEarlierTermsAreSealedWithTheirDescendant(t *testing.T) {
	n := startNetwork(t, 24, 1)
	var headers []*round.Header
	for range 3 {
		headers = append(headers, n.releaseAndKillPublisher())
		n.publisher.Restart(n.Publisher.Store)
		n.publisher.WaitForTerm()
		n.Run(protocoltest.Interval)
	}
	n.requireNoSeal(headers[0])
	n.publisher.Release(0)
	for _, header := range headers {
		n.waitForAcceptance(protocoltest.Interval/2, header, n.Members...)
	}
}

func TestPublisherSealsNothingWhileVotersKnowCustodiansThatItMisses(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, addCustodians := range map[string]func(testNetwork) []*engine.Node{
		"higher counts": testNetwork.raiseCustody,
		"new members": func(n testNetwork) (added []*engine.Node) {
			for range 6 {
				added = append(added, n.StartMember(120))
			}
			n.Run(3 * protocoltest.Interval)
			return added
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 20, 1)
			outdated := n.Directory
			added := addCustodians(n)
			protocoltest.SetPartition(1, added...)
			n.Publisher.Inject(core.DirectoryChanged{Directory: outdated})
			header := n.publisher.ReleaseCertified()
			n.Run(6 * protocoltest.Interval)
			n.requireNoSeal(header)
			require.Contains(t, n.Publisher.Machine.Sealing.ListProblems()[0].Message, "more custodians than this publisher")

			protocoltest.SetPartition(0, added...)
			n.Publisher.Inject(core.DirectoryChanged{Directory: n.Directory})
			n.waitForAcceptance(3*protocoltest.Interval, header, n.Members...)
		})
	}
}

// addUnregisteredRecords returns the network's directory with count further full-custody nodes.
func (n testNetwork) addUnregisteredRecords(count byte) *membership.Directory {
	records := slices.Clone(n.Directory.ListRecords())
	for index := range count {
		added := *n.FullNodes[0].Record
		added.NodeID[0] += 1 + index
		records = append(records, &added)
	}
	return membership.NewDirectory(records)
}

func TestFalseDirectoryReportsOfAMinorityDelayNoSeal(t *testing.T) {
	n := startNetwork(t, 24, 1)
	liars := n.Members[:2]
	for _, liar := range liars {
		liar.DiskDelay = time.Hour
	}
	claimed, header := n.addUnregisteredRecords(20), n.publisher.Release(1)
	for index, liar := range liars {
		n.Publisher.Inject(core.MessageReceived{Peer: liar.ID, Message: &wire.Receipt{
			Round: header.Number, HeaderHash: header.Hash[:], RegistryVersion: uint64(index) << 32,
			CustodyDigest: claimed.GetCustodyDigest(), CustodySketch: claimed.GetCustodySketch(membership.SmallSketch),
		}})
	}
	n.waitForAcceptance(time.Second, header, n.Members[len(liars):]...)
}

func TestVotersThatReportedMoreCustodiansAreAskedAgain(t *testing.T) {
	n := startNetwork(t, 24, 1)
	outdated := n.addUnregisteredRecords(8)
	for _, member := range n.Members {
		member.Machine.Directory = outdated
	}
	header := n.publisher.ReleaseCertified()
	n.requireNoSeal(header)
	for _, member := range n.Members {
		member.Machine.Directory = n.Directory
	}
	n.waitForAcceptance(protocoltest.Interval/2, header, n.Nodes...)
}
