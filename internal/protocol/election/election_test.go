package election_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// newNetwork returns a network of voterCount full-custody nodes, so that any
// quorum covers the columns.
func newNetwork(t *testing.T, voterCount int, changes ...func(*engine.Options)) (*protocoltest.Network, *protocoltest.Signer) {
	t.Helper()
	network := protocoltest.NewNetwork(t, 0, voterCount, changes...)
	return network, network.NewSigner(network.Publisher)
}

func startAll(nodes ...*engine.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

func requireNoTerm(t testing.TB, network *protocoltest.Network, publisher *protocoltest.Signer) {
	t.Helper()
	require.False(t, network.RunUntil(2*time.Minute, publisher.HasTerm))
	require.True(t, health.HasProblem(publisher.Machine.CollectProblems(), health.TooFewMembers.Code))
}

func TestThreeNodeNetworkStarts(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 1, func(options *engine.Options) { options.HasDirectoryExchange = true })
	publisher := network.NewSigner(network.Publisher)
	require.Nil(t, publisher.WaitForTerm().Parent)
	publisher.ReleaseCertified()
}

func TestFirstTermNeedsOnlyAnElectionQuorumAndContinuesTermZero(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	network.PreloadAll(3, 1)
	require.NoError(t, network.Preload(2, 1, network.FullNodes[2:]))
	protocoltest.KillAll(network.FullNodes[2:]...)
	network.FullNodes[2].Start()
	requireNoTerm(t, network, publisher)
	network.FullNodes[3].Start()
	require.Equal(t, network.GetNewestID(), publisher.WaitForTerm().Parent.ID)
}

func TestIntactElectionQuorumIsEnoughAfterAllRestart(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	certified := publisher.ReleaseCertified()
	protocoltest.KillAll(network.FullNodes...)
	startAll(network.FullNodes[:4]...)
	publisher.Restart(storetest.NewMemory())
	next := publisher.ReleaseCertified()
	require.Equal(t, certified.ID, next.GetParentID())
	require.Positive(t, next.Term.Compare(certified.Term))
}

func TestRestartedPublisherDoesNotWaitForItsOwnLease(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCertified()
	publisher.Restart(publisher.Store)
	require.True(t, network.RunUntil(protocoltest.Interval/4, publisher.HasTerm))
}

func TestPublisherWithOldDiskWaitsWhileItReachesOnlyAStaleHalf(t *testing.T) {
	network, publisher := newNetwork(t, 10)
	publisher.ReleaseCertified()
	backup, stale, others := publisher.Store.Clone(), network.FullNodes[:4], network.FullNodes[4:]
	protocoltest.SetPartition(1, stale...)
	certified := publisher.ReleaseCertified()
	protocoltest.SetPartition(1, publisher.Node, others[0])
	publisher.Restart(backup)
	requireNoTerm(t, network, publisher)
	protocoltest.SetPartition(1, others[1:3]...)
	require.Equal(t, certified.ID, publisher.WaitForTerm().Parent.ID)
}

// The voters that lose their disks are the only ones in both quorums.
func TestVotersWithEmptyDisksCannotHideACertifiedRound(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	checkLostDisks(t, network, publisher, 3, func(*storetest.Memory) *storetest.Memory { return storetest.NewMemory() })
}

func TestVotersWithCopiedFilesCannotHideACertifiedRound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for voterCount, restoredCount := range map[int]int{3: 1, 7: 3, 20: 10} {
		network, publisher := newNetwork(t, voterCount)
		checkLostDisks(t, network, publisher, restoredCount, (*storetest.Memory).CopyFiles)
	}
}

func TestVotersWithSnapshotsBeyondTheOverlapCannotHideACertifiedRound(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	knownbug.ExpectFailure(t, "W4", func(t testing.TB) { checkLostDisks(t, network, publisher, 2, (*storetest.Memory).Clone) })
}

// A restored snapshot of a volume looks intact, so only the overlap of the quorums protects the round.
func TestVotersWithRestoredDisksCannotHideACertifiedRound(t *testing.T) {
	for voterCount, restoredCount := range map[int]int{4: 1, 7: 1, 20: 3} {
		network, publisher := newNetwork(t, voterCount)
		checkLostDisks(t, network, publisher, restoredCount, (*storetest.Memory).Clone)
	}
}

// checkLostDisks has a bare quorum certify a round. The publisher and forgetfulCount of
// that quorum then restart from what backUp returned earlier, and the rest of it is down.
func checkLostDisks(
	t testing.TB, network *protocoltest.Network, publisher *protocoltest.Signer, forgetfulCount int,
	backUp func(*storetest.Memory) *storetest.Memory,
) {
	staleCount := (len(network.FullNodes) - 1) / 2
	stale, signers := network.FullNodes[:staleCount], network.FullNodes[staleCount:]
	forgetful, informed := signers[:forgetfulCount], signers[forgetfulCount:]
	publisher.ReleaseCertified()
	network.Run(protocoltest.Interval)
	disks := map[*engine.Node]*storetest.Memory{}
	for _, node := range network.Nodes {
		disks[node] = backUp(node.Store)
	}
	protocoltest.KillAll(stale...)
	certified := publisher.ReleaseCommitted()
	protocoltest.KillAll(informed...)
	for _, node := range forgetful {
		protocoltest.RestartWithDisk(node, disks[node])
	}
	publisher.Restart(disks[publisher.Node])
	startAll(stale...)
	requireNoTerm(t, network, publisher)
	startAll(informed...)
	term := publisher.WaitForTerm()
	require.Equal(t, certified.ID, term.Parent.ID)
	require.Equal(t, certified.ID, term.Checkpoint.Round)
}

func TestVoterThatForgotAGrantSignsNothingForTheLowerTerm(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	loyal, forgetful := network.FullNodes[0], network.FullNodes[1]
	protocoltest.SetPartition(1, publisher.Node, loyal)
	standby.WaitForTerm()
	protocoltest.SetPartition(1, forgetful)
	protocoltest.RestartWithDisk(forgetful, storetest.NewMemory())
	header := publisher.Release(1)
	network.Run(3 * time.Minute)
	require.Equal(t, round.AllColumns(), protocoltest.ListStoredColumns(forgetful, header.ID))
	require.False(t, publisher.IsCertified(header))
}

func TestWipedVotersRejoinARunningTerm(t *testing.T) {
	for _, counts := range []struct{ wiped, dead int }{{wiped: 2, dead: 1}, {wiped: 3}} {
		network, publisher := newNetwork(t, 7)
		runRounds(network, publisher, 1)
		protocoltest.KillAll(network.FullNodes[7-counts.dead:]...)
		for _, node := range network.FullNodes[:counts.wiped] {
			protocoltest.RestartWithDisk(node, storetest.NewMemory())
		}
		runRounds(network, publisher, 2)
		protocoltest.KillAll(network.FullNodes[4 : 7-counts.dead]...)
		publisher.ReleaseCertified()
		require.Len(t, publisher.Terms, 1)
	}
}

func TestWipedMajorityRejoinsOnlyAfterALaunch(t *testing.T) {
	for _, wipedCount := range []int{5, 7} {
		network, publisher := newNetwork(t, 7)
		publisher.ReleaseCertified()
		network.FullNodes[6].Kill()
		for _, node := range network.FullNodes[:wipedCount] {
			protocoltest.RestartWithDisk(node, storetest.NewMemory())
		}
		header := publisher.Release(1)
		network.Run(2 * time.Minute)
		require.True(t, health.HasProblem(publisher.Machine.CollectProblems(), health.TooFewMembers.Code))
		if !network.FullNodes[6].IsRunning() {
			network.FullNodes[6].Start()
		}
		requireNoTerm(t, network, publisher)
		require.False(t, publisher.IsCertified(header))
		requireSilentVoters(t, publisher)
		require.NoError(t, confirmLaunch(t, network, publisher, 1))
		require.Equal(t, header.ID, publisher.ReleaseCommitted().GetParentID())
	}
}

func TestTwoVotersThatForgotAGrantDoNotReadmitEachOther(t *testing.T) {
	network, publisher := newNetwork(t, 7)
	standby := startStandby(t, network, publisher)
	protocoltest.SetPartition(1, publisher.Node, network.FullNodes[0], network.FullNodes[1])
	standby.ReleaseCertified()
	for _, node := range network.FullNodes[2:4] {
		protocoltest.SetPartition(1, node)
		protocoltest.RestartWithDisk(node, storetest.NewMemory())
	}
	header := publisher.Release(1)
	network.Run(3 * time.Minute)
	require.False(t, publisher.IsCertified(header))
}

// The lagging voter answers the standby's poll, and then reaches only the old publisher.
func TestForgottenReceiptCannotCertifyASupersededRound(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	standby.Kill()
	wiped, lagging := network.FullNodes[0], network.FullNodes[1]
	protocoltest.SetPartition(1, publisher.Node, wiped)
	header := publisher.Release(1)
	network.Run(2 * protocoltest.Interval)
	protocoltest.SetPartition(0, wiped)
	protocoltest.RestartWithDisk(wiped, storetest.NewMemory())
	observe := standby.Observe
	standby.Observe = func(step engine.Step) {
		observe(step)
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if _, isClaim := send.Message.(*wire.TermClaim); isClaim && !publisher.IsCertified(header) {
				protocoltest.SetPartition(1, lagging)
			}
		}
	}
	protocoltest.SetPartition(2, lagging)
	standby.Start()
	network.Run(3 * protocoltest.Interval)
	protocoltest.SetPartition(0, lagging)
	network.Run(2 * time.Minute)
	publisher.WaitForCertificate(header)
	publisher.Kill()
	protocoltest.SetPartition(0, lagging)
	require.Equal(t, header.ID, standby.WaitForTerm().Parent.ID)
}

func TestVoterWithARolledBackVolumeCannotHideARoundFromSlowerVoters(t *testing.T) {
	checkRollback(t, false)
}

func TestSlowerVotersAreAwaitedAgainWhenAQuorumReturns(t *testing.T) { checkRollback(t, true) }

func checkRollback(t *testing.T, isQuorumInterrupted bool) {
	network, publisher := newNetwork(t, 3)
	runRounds(network, publisher, 1)
	stale, rolledBack, informed := network.FullNodes[0], network.FullNodes[1], network.FullNodes[2]
	snapshot := rolledBack.Store.Clone()
	runRounds(network, publisher, 2)
	stale.Kill()
	certified := publisher.ReleaseCertified()
	informed.Kill()
	protocoltest.RestartWithDisk(rolledBack, snapshot)
	stale.Start()
	publisher.Restart(storetest.NewMemory())
	network.Run(time.Second)
	if isQuorumInterrupted {
		stale.Shutdown()
		network.Run(time.Minute)
		stale.Start()
		stale.Connect(publisher.Node)
		network.Run(time.Second)
	}
	informed.Start()
	if isQuorumInterrupted {
		informed.Connect(publisher.Node) // The publisher's dials have backed off.
	}
	require.Equal(t, certified.ID, publisher.WaitForTerm().Parent.ID)
}

func TestGrantCountsOnlyOnceItIsDurable(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCertified()
	network.Run(protocoltest.Interval)
	for _, node := range network.FullNodes[:2] {
		node.Store.SetWriteError(errors.New("disk is full"))
	}
	publisher.Restart(publisher.Store)
	requireNoTerm(t, network, publisher)
	network.FullNodes[0].Store.SetWriteError(nil)
	publisher.ReleaseCertified()
}
