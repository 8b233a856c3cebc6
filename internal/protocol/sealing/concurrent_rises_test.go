package sealing_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// The publisher knows only the rises of three members, and the voters only those of six others, with the same sum.
func TestSealAwaitsRisesThatOthersCancelInTheVotersSums(t *testing.T) {
	n := startNetwork(t, 20, 1)
	known, hidden, before := n.Members[:3], n.Members[3:9], n.Directory
	for _, node := range known {
		node.Inject(discovery.CustodyOffered{GroupCount: 120})
	}
	for _, node := range hidden {
		node.Inject(discovery.CustodyOffered{GroupCount: 64})
	}
	n.Run(protocoltest.Interval)
	publisherRecords, voterRecords := slices.Clone(n.Directory.ListRecords()), slices.Clone(n.Directory.ListRecords())
	for index, record := range n.Directory.ListRecords() {
		if node := n.GetNode(record.NodeID); slices.Contains(hidden, node) {
			publisherRecords[index] = before.GetRecord(node.ID)
		} else if slices.Contains(known, node) {
			voterRecords[index] = before.GetRecord(node.ID)
		}
	}
	absent := slices.Concat(known[1:], hidden)
	require.False(t, seal.CountSigners(n.Directory, 2, func(record *membership.Record) bool {
		return !slices.Contains(absent, n.GetNode(record.NodeID))
	}).CanSeal())
	protocoltest.SetPartition(1, absent...)
	n.Publisher.Inject(core.DirectoryChanged{Directory: membership.NewDirectory(publisherRecords)})
	for _, voter := range slices.Concat(n.FullNodes, n.Members[9:]) {
		voter.Inject(core.DirectoryChanged{Directory: membership.NewDirectory(voterRecords)})
	}
	header := n.publisher.ReleaseCertified()
	n.Run(6 * protocoltest.Interval)
	n.requireNoSeal(header)

	protocoltest.SetPartition(0, absent...)
	n.Publisher.Inject(core.DirectoryChanged{Directory: n.Directory})
	n.waitForAcceptance(3*protocoltest.Interval, header, n.Members...)
}

// Only the first of these rounds has receipts with a sketch, so the publisher must request it for the second.
func TestVotersThatLackRisesDelayNoSeal(t *testing.T) {
	n := startNetwork(t, 20, 1)
	outdated := n.Directory
	n.raiseCustody()
	for _, voter := range n.Members[6:] {
		voter.Inject(core.DirectoryChanged{Directory: outdated})
	}
	for range 2 {
		n.Run(protocoltest.Interval)
		header := n.publisher.ReleaseCertified()
		require.True(t, n.RunUntil(protocoltest.Interval/24, func() bool { return n.Publisher.HasAccepted(header.ID) }))
	}
}

// The further records are of members with the minimum that have just joined, and attest nothing.
func TestVotersThatLackAWaveOfJoinsCountTowardTheSeal(t *testing.T) {
	n := startNetwork(t, 8, 1)
	records := slices.Clone(n.Directory.ListRecords())
	for index := range byte(150) {
		joined := *n.Members[0].Record
		joined.NodeID[0] += 1 + index
		records = append(records, &joined)
	}
	n.Publisher.Inject(core.DirectoryChanged{Directory: membership.NewDirectory(records)})
	header := n.publisher.Release(1)
	require.True(t, n.RunUntil(protocoltest.Interval, func() bool {
		columnCount, isKnown := n.Publisher.Machine.Sealing.CountUnknownColumns(header.Number)
		return isKnown && columnCount == 0
	}))
}
