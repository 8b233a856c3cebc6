package certification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func TestRequestsForReceiptsBackOffUntilAVoterReturns(t *testing.T) {
	const intervalCount = 5
	network, publisher := newNetwork(t, 12, 1)
	voter := network.Members[0]
	protocoltest.KillAll(network.Members[4:]...)
	voter.Store.SetWriteError(store.ErrClosed)
	header := publisher.Release(1)
	network.Run(2 * protocoltest.Interval)
	requests := protocoltest.CollectSent[*wire.ReceiptRequest](publisher.Node, voter)
	network.Run(intervalCount * protocoltest.Interval)
	require.InDelta(t, intervalCount, len(*requests), 1)
	for _, node := range network.Members[4:] {
		node.Start()
	}
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return publisher.IsCertified(header) }))
}

func TestPushesOfACertificateBackOffWhileConfirmationsAreLate(t *testing.T) {
	network, publisher := newNetwork(t, 128, 0)
	pushes := protocoltest.CollectSent[*wire.CertificatePush](publisher.Node)
	header := publisher.Release(0)
	require.True(t, network.RunUntil(time.Second, func() bool { return len(*pushes) > 0 }))
	for _, node := range network.Members {
		node.DiskDelay = protocoltest.Interval * 2 / 3
	}
	require.False(t, publisher.WaitForCertificate(header).IsDurabilityReduced)
	require.LessOrEqual(t, len(*pushes), 4*certificate.MinHolderCount)
}
