package publishing_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing/publishingtest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func (h *host) waitForAcknowledgement() (result publishing.Acknowledgement) {
	h.Inject(publishing.Submitted{
		Submission: h.spool.AddContent(round.DefaultNamespace, []byte("content"), round.Hash{1}),
		OnFinished: func(acknowledgement publishing.Acknowledgement, _ error) { result = acknowledgement },
	})
	require.True(h.t, h.network.RunUntil(3*protocoltest.Interval, func() bool { return result.Length > 0 }))
	return result
}

func TestRetryAtAWipedPublisherHasTheDurabilityOfItsSeal(t *testing.T) {
	for memberCount, isReduced := range map[int]bool{4: true, 24: false} {
		network := protocoltest.NewNetwork(t, memberCount, 1)
		network.Run(time.Millisecond)
		h := newHost(t, network, network.Publisher)
		h.waitForTerm()
		expected := h.waitForAcknowledgement()
		require.Equal(t, isReduced, expected.IsDurabilityReduced)
		network.Run(3 * protocoltest.Interval)
		network.StartMember(round.ColumnCount - 1) // The directory then covers enough columns.
		network.Run(3 * protocoltest.Interval)

		h.restartWithEmptyDisk()
		retry := h.waitForAcknowledgement()
		require.Equal(t, expected.Reference, retry.Reference)
		require.Equal(t, isReduced, retry.IsDurabilityReduced)
	}
}

// acknowledgeWithUnsealedWarning cuts off the ordinary members while they should store the proof of a sealed round.
func acknowledgeWithUnsealedWarning(t *testing.T) (*host, publishing.Acknowledgement) {
	network := protocoltest.NewNetwork(t, 24, 1)
	network.Run(time.Millisecond)
	h := newHost(t, network, network.Publisher)
	h.waitForTerm()
	network.Run(protocoltest.Interval / 2)
	protocoltest.OnFirstSend[*wire.CheckpointPush](h.Node, network.Interrupt)
	h.startSubmission(1)
	network.Run(2 * protocoltest.Interval)
	protocoltest.SetPartition(1, network.Members...)
	result := h.waitForAcknowledgement()
	require.True(t, result.IsDurabilityReduced)
	protocoltest.SetPartition(0, network.Members...)
	return h, result
}

func (h *host) restartWithEmptyDisk() {
	h.spool = publishingtest.NewSpool()
	protocoltest.RestartWithDisk(h.Node, storetest.NewMemory())
	h.openQueue()
	h.waitForTerm()
}

func TestRetryAtAWipedPublisherRepeatsAWarningThatNoSealHas(t *testing.T) {
	h, expected := acknowledgeWithUnsealedWarning(t)
	h.network.Run(5 * protocoltest.Interval)
	h.restartWithEmptyDisk()
	retry := h.waitForAcknowledgement()
	require.Equal(t, expected.Reference, retry.Reference)
	require.True(t, retry.IsDurabilityReduced)
	h.network.Run(3 * protocoltest.Interval)
	require.Len(t, h.released, 1, "the warning takes no row")
}

func TestWarningSurvivesAWipeBeforeTheNextRound(t *testing.T) {
	h, expected := acknowledgeWithUnsealedWarning(t)
	// The members vote for the new term's first checkpoint, and again fail to store its proof.
	protocoltest.OnFirstSend[*wire.CheckpointPush](h.Node, func() { h.setMemberWriteError(errDiskFull) })
	h.restartWithEmptyDisk()
	retry := h.waitForAcknowledgement()
	require.Equal(t, expected.Reference, retry.Reference)
	require.True(t, retry.IsDurabilityReduced)

	h.setMemberWriteError(nil)
	h.network.Run(3 * protocoltest.Interval)
	require.False(t, h.waitForAcknowledgement().IsDurabilityReduced, "a later proof has enough copies")
}

// With such a majority, the proof survives the loss of any half of each column's custodians.
func TestWarningEndsAfterAWipeOnlyOnceMostCustodiansOfAColumnStoreAProof(t *testing.T) {
	h, expected := acknowledgeWithUnsealedWarning(t)
	h.restartWithEmptyDisk()
	retry := h.waitForAcknowledgement()
	require.Equal(t, expected.Reference, retry.Reference)

	var surplusCounts [round.ColumnCount]int
	for _, member := range h.network.Members {
		encoded, _ := member.Store.ReadState(certification.ProofKey) // VerifyProof refuses a missing state.
		proof, err := checkpoint.VerifyProof(h.network.GetNetworkFile(), encoded)
		for column := range member.Record.Columns.All() {
			if err == nil && proof.Checkpoint.CountsRound(expected.Reference.Round.Number) {
				surplusCounts[column]++
			} else {
				surplusCounts[column]--
			}
		}
	}
	require.True(t, retry.IsDurabilityReduced || slices.Max(surplusCounts[:]) > 0)
}

// The members sign their receipts, and then cannot write until the certificate's distribution has ended.
func TestCertificateWarningSurvivesAWipeBeforeTheReply(t *testing.T) {
	network := protocoltest.NewNetwork(t, 24, 1)
	network.Run(time.Millisecond)
	h := newHost(t, network, network.Publisher)
	h.waitForTerm()
	network.Run(protocoltest.Interval / 2)
	certified := collectNotices[core.RoundCertified](h)
	sealed := collectNotices[core.RoundSealed](h)
	protocoltest.OnFirstSend[*wire.CertificatePush](h.Node, network.Interrupt)
	reference := h.startSubmission(1)
	network.Run(2 * protocoltest.Interval)
	h.setMemberWriteError(errDiskFull)
	require.True(t, network.RunUntil(2*protocoltest.Interval, func() bool { return len(*certified) > 0 }))
	require.True(t, (*certified)[0].IsDurabilityReduced)
	require.False(t, (*sealed)[0].IsDurabilityReduced)
	h.setMemberWriteError(nil)
	protocoltest.OnFirstSend[*wire.CheckpointPush](h.Node, network.Interrupt)
	network.Run(2 * protocoltest.Interval)
	require.Zero(t, *reference)

	h.restartWithEmptyDisk()
	retry := h.waitForAcknowledgement()
	require.Equal(t, (*certified)[0].Header.ID, retry.Reference.Round)
	require.True(t, retry.IsDurabilityReduced)
}

// collectNotices is protocoltest.CollectNotices, but keeps the present observer.
func collectNotices[T core.Event](h *host) *[]T {
	observe := h.Observe
	notices := protocoltest.CollectNotices[T](h.Node)
	collect := h.Observe
	h.Observe = func(step engine.Step) {
		observe(step)
		collect(step)
	}
	return notices
}

var errDiskFull = errors.New("no space left on device")

func (h *host) setMemberWriteError(err error) {
	for _, member := range h.network.Members {
		member.Store.SetWriteError(err)
	}
}
