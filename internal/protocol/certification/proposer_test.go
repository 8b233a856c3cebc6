package certification_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// filteredMachine drops the received messages for which isDropped is true.
type filteredMachine struct {
	*protocol.Machine
	isDropped func(wire.Message) bool
}

func (m filteredMachine) Step(clock core.Clock, event core.Event) []core.Action {
	if received, isMessage := event.(core.MessageReceived); isMessage && m.isDropped(received.Message) {
		event = core.TimerExpired{}
	}
	return m.Machine.Step(clock, event)
}

func restartWithFilter(publisher *protocoltest.Signer, isDropped func(wire.Message) bool) {
	publisher.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return filteredMachine{machine, isDropped} }
	publisher.Restart(publisher.Store)
	publisher.WaitForTerm()
}

// hasProof reports whether node stores a proof that counts a round.
func hasProof(network *protocoltest.Network, node *engine.Node, number round.Number) bool {
	encoded, _ := node.Store.ReadState(certification.ProofKey) // VerifyProof fails without one.
	proof, err := checkpoint.VerifyProof(network.GetNetworkFile(), encoded)
	return err == nil && proof.Checkpoint.CountsRound(number)
}

func TestProofOutlivesThePublisherAndAllFullCustodyNodes(t *testing.T) {
	network, publisher := newNetwork(t, 24, 2)
	header := publisher.ReleaseCommitted()
	protocoltest.KillAll(network.Nodes...)
	holders := certificate.ListHolders(network.Directory, header.Number, certificate.MinHolderCount)
	network.GetNode(holders[0].NodeID).Store = storetest.NewMemory()
	for _, member := range network.Members {
		member.Start()
	}
	for _, holder := range holders {
		node := network.GetNode(holder.NodeID)
		require.True(t, network.RunUntil(2*time.Minute, func() bool { return hasProof(network, node, header.Number) }))
	}
}

func TestCommitIsReportedOnlyOnceOtherNodesStoreTheProof(t *testing.T) {
	network, publisher := newNetwork(t, 0, 2)
	protocoltest.OnFirstSend[*wire.CheckpointPush](publisher.Node, func() {
		for _, node := range network.FullNodes {
			node.Store.SetWriteError(errors.New("disk is full"))
		}
	})
	header := publisher.ReleaseCertified()
	network.Run(time.Minute)
	require.False(t, publisher.IsCounted(header))
	network.FullNodes[0].Store.SetWriteError(nil)
	publisher.WaitForCheckpoint(header)
}

func TestCertifiedRoundDoesNotCountWithoutASeal(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	isDropping := true
	restartWithFilter(publisher, func(message wire.Message) bool {
		return isDropping && strings.HasPrefix(wire.GetTypeName(message), "Attestation")
	})
	header := publisher.ReleaseCertified()
	network.Run(protocoltest.Interval)
	require.False(t, publisher.IsCounted(header))
	isDropping = false
	publisher.WaitForCheckpoint(header)
}

func TestStalledRoundIsAbortedAfterTheDelay(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	stalledNumber := round.Number(2)
	restartWithFilter(publisher, func(message wire.Message) bool {
		receipt, isReceipt := message.(*wire.Receipt)
		return isReceipt && receipt.Round == stalledNumber
	})
	first, stalled, last := publisher.ReleaseCommitted(), publisher.Release(1), publisher.ReleaseCertified()
	network.Run(certification.GiveUpDelay - time.Second)
	require.Equal(t, first.ID, publisher.Checkpoint.Round)
	network.Run(3 * time.Second)
	require.True(t, publisher.IsCounted(last))
	require.Equal(t, []checkpoint.Gap{{Previous: first.ID, Last: stalled.Number}}, publisher.Checkpoint.Gaps)
	stalledNumber = 0
	network.Run(time.Minute)
	for _, node := range network.Nodes {
		require.False(t, hasCertificate(network, node, stalled.ID))
	}
}

func TestRoundCountsOnlyWithTheRoundsThatItRequires(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	restartWithFilter(publisher, func(message wire.Message) bool {
		receipt, isReceipt := message.(*wire.Receipt)
		return isReceipt && receipt.Round == 3
	})
	publisher.Release(1)
	counted := publisher.ReleaseDependent(1, 1)
	publisher.Release(1)
	publisher.ReleaseDependent(1, 3)
	publisher.ReleaseDependent(1, 4)
	publisher.Release(1)
	publisher.ReleaseDependent(1, 5)
	last := publisher.Release(1)
	network.Run(certification.GiveUpDelay + 10*time.Second)
	require.True(t, publisher.IsCounted(last))
	var gaps [][2]round.Number
	for _, gap := range publisher.Checkpoint.Gaps {
		gaps = append(gaps, [2]round.Number{gap.Previous.Number + 1, gap.Last})
	}
	require.True(t, publisher.IsCounted(counted))
	require.Equal(t, [][2]round.Number{{3, 5}, {7, 7}}, gaps)
}

// crashBeforeDelivery releases a round, and replaces the publisher's disk by an empty one
// after its first message of type T is lost. It returns the round and the old disk.
func crashBeforeDelivery[T wire.Control](
	network *protocoltest.Network, publisher *protocoltest.Signer,
) (*round.Header, *storetest.Memory) {
	protocoltest.OnFirstSend[T](publisher.Node, func() { protocoltest.SetPartition(1, publisher.Node) })
	header, disk := publisher.Release(1), publisher.Store
	network.Run(protocoltest.Interval / 4)
	publisher.Kill()
	protocoltest.SetPartition(0, publisher.Node)
	publisher.Restart(storetest.NewMemory())
	return header, disk
}

func TestLateCertificateChangesNoDecision(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	header, disk := crashBeforeDelivery[*wire.CertificatePush](network, publisher)
	require.Equal(t, header.ID, publisher.ReleaseCommitted().GetParentID())
	require.False(t, publisher.IsCounted(header))
	publisher.Restart(disk)
	publisher.ReleaseCommitted()
	require.True(t, hasCertificate(network, publisher.Node, header.ID))
	require.False(t, publisher.IsCounted(header))
}

func TestCheckpointWhoseOnlyProofIsLostIsCommittedAgain(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	header, _ := crashBeforeDelivery[*wire.CheckpointPush](network, publisher)
	for _, node := range network.Nodes {
		require.False(t, hasProof(network, node, header.Number))
	}
	term := publisher.WaitForTerm()
	require.Equal(t, term.Term, term.Checkpoint.Term)
	require.True(t, publisher.IsCounted(header))
}

func TestTermThatContinuesAnotherVariantOfTheCommittedRoundCommitsAgain(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	parent := publisher.ReleaseCommitted()
	committed := publisher.ReleaseCommitted()
	publisher.SetTip(parent.ID)
	variant := publisher.SignRound(2)
	publisher.Restart(publisher.Store)
	publisher.WaitForTerm()
	network.StoreColumns(variant, round.AllColumns(), network.Nodes...)
	publisher.SetTip(variant.Header.ID)
	child := publisher.ReleaseCertified()
	publisher.ReleaseCommitted()
	require.Equal(t, []checkpoint.Gap{{Previous: committed.ID, Last: child.Number}}, publisher.Checkpoint.Gaps)
}

func TestOlderRoundsThatCompleteDoNotRestartTheGiveUpDelay(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	isStalled := map[round.Number]bool{1: true, 2: true, 3: true}
	restartWithFilter(publisher, func(message wire.Message) bool {
		receipt, isReceipt := message.(*wire.Receipt)
		return isReceipt && isStalled[receipt.Round]
	})
	first, late, third, last := publisher.Release(1), publisher.Release(1), publisher.Release(1), publisher.ReleaseCertified()
	network.Run(certification.GiveUpDelay / 2)
	isStalled[late.Number] = false
	network.Run(certification.GiveUpDelay/2 + 2*time.Second)
	require.True(t, publisher.IsCounted(late) && publisher.IsCounted(last))
	require.False(t, publisher.IsCounted(first) || publisher.IsCounted(third))
}

// Each skipped round number causes a gap, as a restart does.
func TestFrequentGapsDisplaceNoRetainedRound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network, publisher := newNetwork(t, 0, 1)
	first := publisher.ReleaseCommitted()
	for index := range checkpoint.MaxGapCount + 1 {
		network.StoreColumns(publisher.SignRound(0), round.ColumnSet{}, network.Nodes...)
		publisher.Release(0)
		network.Run(100 * time.Millisecond)
		if index == checkpoint.MaxGapCount/2 {
			network.Run(2 * certification.GiveUpDelay)
			require.Contains(t, fmt.Sprint(publisher.Machine.CollectProblems()), "has room for another gap only at round")
		}
	}
	for range 128 {
		publisher.Release(0)
		network.Run(100 * time.Millisecond)
	}
	publisher.ReleaseCommitted()
	require.True(t, publisher.IsCounted(first))
}

func TestCheckpointIsCommittedWhenAPublishersRecordLowersTheQuorum(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 5)
	options := engine.NewNodeOptions(round.ColumnCount)
	options.IsPublisher = true
	standby := network.AddNode(options)
	standby.Register()
	publisher := network.NewSigner(network.Publisher)
	publisher.WaitForTerm()
	require.True(t, network.RunUntil(2*time.Minute, func() bool {
		return publisher.HasTerm() && publisher.Terms[len(publisher.Terms)-1].Committee.HasSeat(standby.ID)
	}))
	protocoltest.OnFirstSend[*wire.CheckpointProposal](publisher.Node, func() { protocoltest.KillAll(network.FullNodes[:2]...) })
	header := publisher.ReleaseCertified()
	network.Run(protocoltest.Interval)
	require.False(t, publisher.IsCounted(header), "3 votes of 6 seats")
	standby.Start()
	publisher.WaitForCheckpoint(header)
}
