package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestPublisherOnAHomeLinkIsNotShapedForItsLosses(t *testing.T) {
	network := protocoltest.NewCustomNetwork(t, 16, 1, protocoltest.SetPublisherUplink(3e6))
	network.Run(10 * time.Second)
	notices := protocoltest.CollectNotices[core.ShapingChanged](network.Publisher)
	var sample core.LinkSampled
	sample.IsUplink, sample.IsLossy = true, true
	for range 3 {
		network.Publisher.Inject(sample)
		network.Run(time.Second)
	}
	require.Empty(t, *notices)
}
