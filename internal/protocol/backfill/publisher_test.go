package backfill_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestPublisherSamplesItsRoundOnceItsDiskWorksAgain(t *testing.T) {
	network := protocoltest.NewNetwork(t, 7, 2)
	publisher := network.NewSigner(network.Publisher)
	publisher.ReleaseCertified()
	protocoltest.KillAll(network.Nodes[1:]...) // No certificate or seal can cause the next commit.
	header := publisher.Release(1)
	publisher.Store.SetWriteError(errors.New("disk is full"))
	network.Run(3 * protocoltest.Interval)
	publisher.Store.SetWriteError(nil)
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool {
		return protocoltest.IsAwaitingSeal(publisher.Node, header.ID)
	}))
}
