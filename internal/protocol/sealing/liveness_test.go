package sealing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestRoundsOfALongOutageAreSealedWhenTheMajorityReturns(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startNetwork(t, 24, 1)
	protocoltest.KillAll(n.Members[6:]...)
	var headers []*round.Header
	for index := range 3 * seal.MaxRequestRounds {
		headers = append(headers, n.publisher.Release(1-min(1, index%8)))
		n.Run(time.Second)
	}
	n.Run(protocoltest.Interval)
	for _, header := range headers {
		n.requireAwaitingSeal(header, n.Members[:6]...)
	}
	for _, node := range n.Members[6:] {
		node.Start()
	}
	n.Run(2 * protocoltest.Interval)
	for _, header := range headers {
		n.waitForAcceptance(0, header, n.Nodes...)
	}
}

func TestSamplingSurvivesARestartOfEveryNode(t *testing.T) {
	n := startNetwork(t, 24, 1)
	member := n.Members[0]
	header := n.releaseInPartition(member)
	_, before, _ := store.FindVariant(member.Store, header.ID)
	protocoltest.SetPartition(0, n.Nodes...)
	for _, node := range n.Nodes[1:] {
		protocoltest.RestartWithDisk(node, node.Store)
	}
	deadline := n.Now() + 2*protocoltest.Interval
	n.publisher.Restart(n.Publisher.Store)
	n.publisher.ReleaseCertified()
	n.waitForAcceptance(deadline-n.Now(), header, n.Nodes...)
	_, after, _ := store.FindVariant(member.Store, header.ID)
	require.Equal(t, before.SampledAt, after.SampledAt)
}

// releaseAndKillPublisher returns a round that the members store, and that its publisher did not seal.
func (n testNetwork) releaseAndKillPublisher() *round.Header {
	header := n.publisher.Release(1)
	n.Run(50 * time.Millisecond)
	n.Publisher.Kill()
	n.Run(2 * time.Second)
	n.requireAwaitingSeal(header, n.Members...)
	return header
}

func TestStandbySealsTheRoundOfADeadPublisherWithItsOwnFirstRound(t *testing.T) {
	n := startNetwork(t, 24, 1)
	standby := n.StartStandby()
	n.Run(protocoltest.Interval)
	header := n.releaseAndKillPublisher()
	standby.WaitForTerm()
	n.requireAwaitingSeal(header, n.Members...)
	standby.Release(0)
	n.waitForAcceptance(protocoltest.Interval/2, header, n.Members...)
}

func TestPublisherWithAnEmptyDiskSealsRoundsThatItNeverSampled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startNetwork(t, 24, 1)
	var headers []*round.Header
	for range 20 {
		headers = append(headers, n.releaseInPartition(n.FullNodes[0]))
	}
	n.Publisher.Kill()
	protocoltest.SetPartition(0, n.Nodes...)
	n.Run(8 * protocoltest.Interval)
	// The publisher backfills the rounds while they cannot be sealed.
	protocoltest.KillAll(n.Members[6:]...)
	n.publisher.Restart(storetest.NewMemory())
	n.Run(8 * protocoltest.Interval)
	n.requireAwaitingSeal(headers[0], n.Members...)
	for _, node := range n.Members[6:] {
		node.Start()
	}
	deadline := n.Now() + protocoltest.Interval
	require.True(t, n.RunUntil(protocoltest.Interval, n.publisher.HasTerm))
	n.publisher.Release(0)
	for _, header := range headers {
		n.waitForAcceptance(deadline-n.Now(), header, n.Members...)
	}
}

func TestReturningAndNewMembersGetStoredSealsFromOrdinaryMembers(t *testing.T) {
	n := startNetwork(t, 24, 1)
	returning := n.Members[0]
	returning.Kill()
	header := n.publisher.Release(1)
	n.waitForAcceptance(protocoltest.Interval, header, n.Members[1:]...)
	protocoltest.KillAll(n.Publisher, n.FullNodes[0])
	for _, node := range n.Members {
		protocoltest.RestartWithDisk(node, node.Store)
	}
	joiner := n.StartMember(custody.MinGroupCount)
	n.Run(protocoltest.Interval)
	joiner.Inject(backfill.VerdictRequested{Number: 1})
	n.waitForAcceptance(2*protocoltest.Interval, header, returning)
	n.waitForAcceptance(2*protocoltest.Interval, &round.Header{ID: header.GetParentID()}, joiner)
}

func TestSmallNetworkWaitsForAMajorityThatIncludesItsFullCustodyNodes(t *testing.T) {
	n := startNetwork(t, 24, 6)
	protocoltest.KillAll(n.FullNodes...)
	header := n.publisher.Release(1)
	n.Run(2 * protocoltest.Interval)
	n.requireAwaitingSeal(header, n.Members...)
	for _, node := range n.FullNodes[:3] {
		node.Start()
	}
	n.waitForAcceptance(protocoltest.Interval, header, n.Members...)
}

func TestMembersThatOutnumberTheFullCustodyNodesSealWithoutThem(t *testing.T) {
	n := startNetwork(t, 48, 2)
	protocoltest.KillAll(n.FullNodes[0], n.FullNodes[1], n.Members[0])
	sealed := protocoltest.CollectNotices[core.RoundSealed](n.Members[1])
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(1), n.Members[1:]...)
	n.Run(time.Second)
	require.Len(t, *sealed, 1)
	require.False(t, (*sealed)[0].IsDurabilityReduced)
}

func TestSealReportsReducedDurabilityIfMembersCoverTooFewColumns(t *testing.T) {
	n := startNetwork(t, 1, 1)
	sealed := protocoltest.CollectNotices[core.RoundSealed](n.Members[0])
	requests := protocoltest.CollectSent[*wire.AttestationRequest](n.Publisher)
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(1), n.Nodes...)
	n.Run(time.Second)
	require.Empty(t, *requests, "the publisher must attest its own round without a request")
	require.Len(t, *sealed, 1)
	require.True(t, (*sealed)[0].IsDurabilityReduced)
}

func TestPublisherWhoseDiskRefusesItsRoundStillSealsIt(t *testing.T) {
	for name, memberCount := range map[string]int{"with members": 24, "with one full-custody node": 0} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, memberCount, 1)
			n.Publisher.Store.SetWriteError(store.ErrClosed)
			built := n.publisher.SignRound(1)
			sealed := protocoltest.CollectNotices[core.RoundSealed](n.Publisher)
			n.Publisher.Inject(core.RoundReleased{Header: built.Header, Columns: built.Columns})
			n.waitForAcceptance(protocoltest.Interval, built.Header, n.Nodes[1:]...)
			require.Len(t, *sealed, 1)
			require.False(t, n.Publisher.HasAccepted(built.Header.ID))
			n.Publisher.Store.SetWriteError(nil)
			n.waitForAcceptance(3*protocoltest.Interval, built.Header, n.Publisher)
		})
	}
}

func TestAttestationsReachThePublisherThroughOtherNodes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, fullCount := range map[string]int{"hubs": 3, "members": 0} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 160, fullCount)
			// The members that the publisher does not ban are a quorum, but too few custodians for a seal.
			indirect := n.Members[84:]
			for _, node := range indirect {
				node.Inject(discovery.CustodyOffered{GroupCount: 17})
			}
			n.Run(protocoltest.Interval)
			require.False(t, seal.CountSigners(n.Directory, 2, func(record *membership.Record) bool {
				return !slices.Contains(indirect, n.GetNode(record.NodeID))
			}).CanSeal())
			for _, node := range indirect {
				n.Publisher.Machine.Peers.Ban(node.ID, "test")
				n.Publisher.Host.Disconnect(node.Host)
				node.Machine.Peers.Ban(n.Publisher.ID, "test")
			}
			n.Run(2 * protocoltest.Interval)
			requests := protocoltest.CollectSent[*wire.AttestationRequest](n.Publisher)
			protocoltest.KillAll(n.FullNodes[:min(1, fullCount)]...)
			n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(0), n.Members...)
			require.Empty(t, *requests, "a dead hub must cause no request")
		})
	}
}

func TestMemberAttestsItsCompleteColumnsWhileOneIsLate(t *testing.T) {
	n := startNetwork(t, 24, 1)
	member, built := n.Members[0], n.publisher.SignRound(1)
	sent := protocoltest.CollectSent[*wire.Attestations](member)
	member.Inject(core.MessageReceived{Peer: n.Publisher.ID, Message: &wire.HeaderPush{Header: built.Header.Encode()}})
	complete := member.Record.Columns.List()[1:]
	for _, column := range complete {
		member.Machine.Confirmation.OfferChunks(built.Header.ID, slices.Clone(built.Columns[column:column+1]))
		member.Inject(core.TimerExpired{})
	}
	n.Run(time.Second)
	require.Len(t, *sent, 1)
	require.Equal(t, complete, (*seal.ShortAttestation)((*sent)[0].ShortAttestations).GetColumns().List())
	require.Equal(t, complete, protocoltest.ListStoredColumns(member, built.Header.ID).List())
}

func TestVerdictOfARoundWithoutRowsDoesNotWaitForColumns(t *testing.T) {
	n := startNetwork(t, 24, 1)
	n.waitForAcceptance(time.Second, n.publisher.Release(0), n.Nodes...)
}

func TestSlowPublisherRequestsNoAttestationsWhileItSeeds(t *testing.T) {
	network := protocoltest.NewCustomNetwork(t, 24, 1, protocoltest.SetPublisherUplink(4e6), func(options *engine.Options) {
		options.Parameters.MaxRows, options.Parameters.StripeRows = 6, 1
	})
	n := testNetwork{Network: network, t: t}
	n.publisher = n.NewSigner(n.Publisher)
	n.publisher.WaitForTerm()
	n.Run(protocoltest.Interval)
	requests := protocoltest.CollectSent[*wire.AttestationRequest](n.Publisher)
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(6), n.Nodes...)
	require.Empty(t, *requests)
}

func TestOneStoppedMemberWithManyColumnsOnlyReducesDurability(t *testing.T) {
	n := startNetwork(t, 20, 2)
	large := n.Members[0]
	large.Inject(discovery.CustodyOffered{GroupCount: round.ColumnCount - 1})
	n.Run(protocoltest.Interval)
	sealed := protocoltest.CollectNotices[core.RoundSealed](n.Members[1])
	large.DiskDelay = protocoltest.Interval / 6
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(1), n.Members[1:]...)
	n.Run(time.Second)
	require.False(t, (*sealed)[0].IsDurabilityReduced, "a slow member is awaited")

	large.Kill()
	var headers []*round.Header
	for range 3 * seal.MaxRequestRounds { // Their attestations do not fit the memory together.
		headers = append(headers, n.publisher.Release(0))
		n.Run(50 * time.Millisecond)
	}
	for _, header := range headers {
		n.waitForAcceptance(3*protocoltest.Interval, header, n.Members[1:]...)
	}
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(1), n.Members[1:]...)
	require.True(t, (*sealed)[1].IsDurabilityReduced)
}

func TestOutageOfThePublisherReducesNoDurability(t *testing.T) {
	n := startNetwork(t, 20, 2)
	large := n.Members[0]
	large.Inject(discovery.CustodyOffered{GroupCount: round.ColumnCount - 1})
	n.Run(protocoltest.Interval)
	sealed := protocoltest.CollectNotices[core.RoundSealed](n.Members[1])
	large.DiskDelay = protocoltest.Interval / 6
	header := n.publisher.Release(1)
	n.Run(time.Second)
	protocoltest.SetPartition(1, n.Publisher)
	n.Run(protocoltest.Interval)
	protocoltest.SetPartition(0, n.Publisher)
	n.waitForAcceptance(2*protocoltest.Interval, header, n.Members[1:]...)
	n.Run(time.Second)
	require.False(t, (*sealed)[0].IsDurabilityReduced)
}
