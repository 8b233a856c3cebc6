package receipts_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// countSearchRequests returns the number of later requests in which nodes say that they await receipts.
func countSearchRequests(nodes ...*engine.Node) *int {
	count := new(int)
	for _, node := range nodes {
		node.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				send, _ := action.(core.Send)
				if request, isRequest := send.Message.(*wire.ReceiptSetRequest); isRequest && request.IsOverdue {
					*count++
				}
			}
		}
	}
	return count
}

func TestSecondPathSuppliesTheReceiptsIfAHubDiesAfterTheHeader(t *testing.T) {
	n := startNetwork(t, 24, 3)
	hub, requestCount := n.FullNodes[0], countSearchRequests(n.Members...)
	isAsked := false
	hub.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		_, isRequest := received.Message.(*wire.ReceiptSetRequest)
		isAsked = isAsked || isRequest
	}
	header := n.publisher.Release(8)
	for !isAsked {
		require.False(t, hub.HasAccepted(header.ID))
		n.Run(time.Millisecond)
	}
	hub.Kill()
	n.waitForAcceptance(protocoltest.Interval/2, header, n.Members...)
	require.Zero(t, *requestCount)
}

func TestMemberThatStillDownloadsSamplesGetsOneReceiptSet(t *testing.T) {
	t.Parallel()
	const memberCount, fullCount, slowCount = 32, 3, 4
	n := &testNetwork{t: t, Network: protocoltest.NewCustomNetwork(t, memberCount, fullCount, func(index int, node *engine.NodeOptions) {
		if index > fullCount+memberCount-slowCount {
			node.Link.DownlinkBitsPerSecond = 3e6
		}
	})}
	n.publisher = n.NewSigner(n.Publisher)
	n.publisher.WaitForTerm()
	n.Run(2 * protocoltest.Interval)
	var setCounts [slowCount]int
	var hasRequester [slowCount]bool
	for index, member := range n.Members[memberCount-slowCount:] {
		member.Observe = func(step engine.Step) {
			received, _ := step.Event.(core.MessageReceived)
			switch received.Message.(type) {
			case *wire.ReceiptSet:
				setCounts[index]++
			case *wire.ReceiptSetRequest:
				hasRequester[index] = true
			}
		}
	}
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(8), n.Members...)
	n.Run(time.Second)
	require.Contains(t, hasRequester, false)
	for index, setCount := range setCounts {
		if !hasRequester[index] {
			require.Equal(t, 1, setCount)
		}
	}
}

func TestReceiptsDoNotQueueBehindTheChunksOfASlowPublisher(t *testing.T) {
	t.Parallel()
	n := &testNetwork{Network: protocoltest.NewCustomNetwork(t, 32, 3, protocoltest.SetPublisherUplink(10e6)), t: t}
	n.publisher = n.NewSigner(n.Publisher)
	n.publisher.WaitForTerm()
	n.Run(2 * protocoltest.Interval)
	requestCount := countSearchRequests(n.Members...)
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(24), n.Members...)
	require.Zero(t, *requestCount)
}

func TestSlowPublisherSendsNoBurstOfReceiptSetsOrCertificates(t *testing.T) {
	t.Parallel()
	const uplink, maxBurstTime = 2_000_000, 50 * time.Millisecond
	n := &testNetwork{Network: protocoltest.NewCustomNetwork(t, 64, 0, protocoltest.SetPublisherUplink(uplink)), t: t}
	n.publisher = n.NewSigner(n.Publisher)
	n.publisher.WaitForTerm()
	n.Run(2 * protocoltest.Interval)
	observe, totalBytes, maxBurstBytes := n.publisher.Observe, 0, 0
	n.publisher.Observe = func(step engine.Step) {
		observe(step)
		burstBytes := 0
		for _, action := range step.Actions {
			switch send, _ := action.(core.Send); send.Message.(type) {
			case *wire.ReceiptSet, *wire.CertificatePush:
				burstBytes += wire.GetFrameBytes(send.Message)
			}
		}
		totalBytes, maxBurstBytes = totalBytes+burstBytes, max(maxBurstBytes, burstBytes)
	}
	n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(1), n.Members...)
	require.Greater(t, upload.GetTransferTime(totalBytes, uplink), 2*maxBurstTime)
	require.Less(t, upload.GetTransferTime(maxBurstBytes, uplink), maxBurstTime)
}

// releaseUncertified returns a round that a new term has sealed, and restarts every running node, so that none has its set.
func (n *testNetwork) releaseUncertified(running []*engine.Node) *round.Header {
	header := n.publisher.Release(1)
	n.Run(50 * time.Millisecond)
	n.Publisher.Kill()
	n.Run(2 * time.Second)
	n.publisher.Restart(n.Publisher.Store)
	n.publisher.ReleaseCommitted()
	n.waitForAcceptance(2*protocoltest.Interval, header, running...)
	for _, node := range running {
		_, err := node.Store.ReadCertificate(header.ID)
		require.ErrorIs(n.t, err, store.ErrNotFound)
		protocoltest.RestartWithDisk(node, node.Store)
	}
	n.publisher.Restart(n.Publisher.Store)
	n.publisher.WaitForTerm()
	return header
}

func TestVotersSignAgainForAMissedRoundWithoutACertificate(t *testing.T) {
	n := startNetwork(t, 12, 1)
	returning := n.Members[0]
	returning.Kill()
	header := n.releaseUncertified(slices.Concat(n.FullNodes, n.Members[1:]))
	for range 10 {
		n.publisher.Release(0)
		n.Run(time.Second)
	}
	returning.Start()
	n.waitForAcceptance(protocoltest.Interval, header, returning)
}

func TestMemberWithoutASeatDialsThePublisherForReceipts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startNetwork(t, 270, 2)
	index := slices.IndexFunc(n.Members, func(node *engine.Node) bool { return !n.Registry.GetCommittee().HasSeat(node.ID) })
	returning := n.Members[index]
	returning.Kill()
	header := n.releaseUncertified(slices.Concat(n.FullNodes, n.Members[:index], n.Members[index+1:]))
	returning.Start()
	n.waitForAcceptance(2*protocoltest.Interval, header, returning)
}

// The stores are those of releases without certificates, or without receipts for a sealed round.
func TestStoredRoundWithoutReceiptsGetsAVerdict(t *testing.T) {
	for name, isSealed := range map[string]bool{"term 0": false, "plain seal": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := &testNetwork{Network: protocoltest.NewNetwork(t, 12, 1), t: t}
			if !isSealed {
				n.PreloadAll(12, 1)
			}
			n.Run(time.Millisecond)
			key := n.Publisher.Machine.Config.PublisherPrivateKey
			protocoltest.KillAll(n.Nodes...)
			for len(n.Headers) < 12 {
				built := n.AppendRound(1)
				n.StoreColumns(built, round.AllColumns(), n.Nodes...)
				signed := seal.Sign(n.GetParameters(), key, built.Header.ID, false)
				for _, node := range n.Nodes {
					require.NoError(t, node.Store.Commit(store.Batch{Header: built.Header, Seal: signed[:]}))
				}
			}
			for _, node := range n.Nodes {
				node.Start()
			}
			joiner := n.StartMember(custody.MinGroupCount)
			n.Run(protocoltest.Interval)
			require.False(t, joiner.HasAccepted(n.Headers[0].ID))
			joiner.Inject(backfill.VerdictRequested{Number: 1})
			n.waitForAcceptance(protocoltest.Interval, n.Headers[0], joiner)
		})
	}
}

func TestActingCommitteeSuppliesReceiptsWhileTheRegisteredOneCannot(t *testing.T) {
	n := startNetwork(t, 6, 1)
	running := slices.Clone(n.Nodes)
	for range 12 {
		n.AddNode(engine.NewNodeOptions(custody.MinGroupCount)).Register()
	}
	n.Run(protocoltest.Interval)
	for range 2 {
		header := n.publisher.Release(1)
		require.NotEqual(t, n.Registry.GetCommittee().Hash, header.Term.Committee)
		requestCount := countSearchRequests(n.Members...)
		n.waitForAcceptance(protocoltest.Interval/2, header, running...)
		require.Zero(t, *requestCount)
		n.publisher.Restart(n.Publisher.Store)
		n.publisher.WaitForTerm()
		n.Run(protocoltest.Interval / 2)
	}
}

// The new voters are most of the committee, and never store the round.
func TestCertificateOfAnEarlierCommitteeCountsForItsOwnRounds(t *testing.T) {
	n := startNetwork(t, 4, 1)
	returning := n.Members[0]
	returning.Kill()
	header := n.publisher.ReleaseCommitted()
	for _, node := range n.addVoters(12, custody.MinGroupCount) {
		node.Kill()
	}
	for _, node := range slices.Concat(n.FullNodes, n.Members[1:]) {
		protocoltest.RestartWithDisk(node, node.Store)
	}
	n.Publisher.Kill()
	returning.Start()
	n.waitForAcceptance(2*protocoltest.Interval, header, returning)
}

func TestRoundIsPendingUntilTheLiveVotersCover64Columns(t *testing.T) {
	n := startNetwork(t, 6, 1)
	hub := n.FullNodes[0]
	hub.Store.SetWriteError(errors.New("disk is full"))
	header := n.publisher.Release(1)
	n.Run(3 * protocoltest.Interval)
	for _, node := range n.Members {
		require.True(t, protocoltest.IsAwaitingSeal(node, header.ID))
	}
	hub.Store.SetWriteError(nil)
	n.waitForAcceptance(3*protocoltest.Interval, header, n.Nodes...)
}

// The 5 running voters of 9 are a quorum, but too few for an election.
func TestStandbyWithoutATermCollectsReceipts(t *testing.T) {
	n := startNetwork(t, 8, 1)
	returning := n.Members[0]
	returning.Kill()
	header := n.releaseUncertified(slices.Concat(n.FullNodes, n.Members[1:]))
	standby := n.StartStandby()
	n.Run(2 * protocoltest.Interval)
	protocoltest.KillAll(slices.Concat(n.Members[4:], []*engine.Node{n.Publisher})...)
	returning.Start()
	n.Run(protocoltest.Interval)
	returning.Inject(backfill.VerdictRequested{Number: header.Number})
	n.waitForAcceptance(4*protocoltest.Interval, header, returning)
	require.False(t, standby.HasTerm())
}

// The 4 running voters of 7 are a quorum of the acting committee, but too few for an election.
func TestPublisherWithoutATermCollectsFromTheActingCommittee(t *testing.T) {
	n := startNetwork(t, 6, 1)
	for range 12 {
		n.AddNode(engine.NewNodeOptions(custody.MinGroupCount)).Register()
	}
	returning := n.Members[0]
	returning.Kill()
	header := n.releaseUncertified(slices.Concat(n.FullNodes, n.Members[1:]))
	protocoltest.KillAll(n.Members[3:]...)
	n.publisher.Restart(n.Publisher.Store)
	returning.Start()
	n.waitForAcceptance(4*protocoltest.Interval, header, returning)
	require.False(t, n.publisher.HasTerm())
}

// The 3 running voters of 5 seal rounds, but are too few to consent to the next committee.
func TestRegisteredCommitteeSuppliesReceiptsWhileTheActingOneCannot(t *testing.T) {
	n := startNetwork(t, 5, 0)
	protocoltest.KillAll(n.Members[3:]...)
	running := slices.Clone(n.Members[:3])
	for range 4 {
		running = append(running, n.StartMember(72))
	}
	n.Run(2 * protocoltest.Interval)
	header := n.publisher.Release(1)
	require.NotEqual(t, n.Registry.GetCommittee().Hash, header.Term.Committee)
	n.waitForAcceptance(protocoltest.Interval, header, running...)
}

func TestRoundFromBeforeSealsIsNotUnavailableWhileItAwaitsReceipts(t *testing.T) {
	t.Parallel()
	n := &testNetwork{Network: protocoltest.NewNetwork(t, 12, 1), t: t}
	n.PreloadAll(12, 1)
	require.False(t, n.Headers[0].Term.IsSealing())
	n.Run(time.Millisecond)
	n.Publisher.Kill()
	joiner := n.StartMember(custody.MinGroupCount)
	n.Run(protocoltest.Interval)
	for range 3 {
		joiner.Inject(backfill.VerdictRequested{Number: 1})
		n.Run(protocoltest.Interval)
		require.False(t, joiner.HasAccepted(n.Headers[0].ID))
		require.False(t, joiner.Machine.Rounds.IsUnavailable(1))
	}
	n.Publisher.Start()
	n.waitForAcceptance(2*protocoltest.Interval, n.Headers[0], joiner)
}
