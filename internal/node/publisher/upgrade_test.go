package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// 0c6ec55 kept the key of a round only on the publishers' disks.
func TestRetryIsNotPublishedAgainByAPublisherThatLacksItsKey(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = time.Minute
		reference := h.publishWithoutKey(1)
		h.stop()
		h.network.committed.FirstSealedRound = reference.Round.Number + 1
		h = h.failOver()
		require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{1})).err, publishing.ErrNotReady)
		h.publishKeyed("other bytes", 2)
		time.Sleep(2 * publishing.RetryWindow)
		require.NotEqual(t, reference, h.publishKeyed("new", 1))
	})
}
