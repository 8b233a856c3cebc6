package node_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestNodeIsSizedForItsOfferWithoutARestart(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 0, 2)
		publisher, _ := network.StartNode(network.GetOptions(0))
		options := network.GetOptions(1)
		options.Config.GroupCount = round.ColumnCount
		hub, _ := network.StartNode(options)
		require.False(t, publisher.IsMemberSized())
		require.False(t, hub.IsMemberSized())
		require.Equal(t, runtime.GOMAXPROCS(0), hub.CoreCount)
		require.Equal(t, transport.GetFullCustodyLimits(), hub.Transport.GetLimits())

		member, _ := network.StartNode(network.GetOptions(2))
		require.True(t, member.IsMemberSized())
		require.Equal(t, transport.GetMemberLimits(), member.Transport.GetLimits())
		network.Publish(1000)
		require.NoError(t, member.OfferGroupCount(t.Context(), round.ColumnCount))
		devnettest.WaitUntil(t, "the member has a hub's limits", func() bool { return member.Transport.GetLimits() == transport.GetFullCustodyLimits() })
		require.False(t, member.IsMemberSized())
	})
}
