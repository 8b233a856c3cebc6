package upload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

func TestControlMessagesDelayAPublishersChunkByABoundedTime(t *testing.T) {
	h := newHarness(t)
	h.Config.IsPublisher = true
	h.scheduler = NewScheduler(h.Context)
	for range 10_000 {
		h.Send(identity.NodeID{2}, &wire.Ping{})
	}
	h.enqueue(1, ClassSeed, 1).OnSent = func() { require.InDelta(t, maxControlTime, h.Now, float64(burstDuration)) }
	h.runUntilIdle()
	require.Equal(t, []uint64{1}, h.sent)
}
