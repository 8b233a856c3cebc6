package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// startBatchUntilCounted returns once the first round with some of entries counts.
func (h *host) startBatchUntilCounted(key string, entries [][]byte) <-chan result {
	countBefore, batch := len(h.network.listCounted()), h.startBatch("", key, entries)
	for len(h.network.listCounted()) == countBefore {
		time.Sleep(time.Second)
	}
	return batch
}

func TestRetryOfABatchKeepsItsFirstEntriesWhileItWaitsInTheQueue(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = time.Minute
		h.startPublisher()
		entries := generateEntries(1, 40, roundBytes/5)
		h.startBatchUntilCounted("key", entries)
		h = h.failOver()
		time.Sleep(publishing.RetryWindow - 5*time.Minute)
		h.startKeyedSubmission("earlier in the queue", generateContent(1, 30*roundBytes))
		h.startBatch("", "key", entries)
		time.Sleep(25 * time.Minute)
		h = h.failOver()
		references := h.publishBatch("key", entries)
		require.Len(t, h.network.listCounted(), len(entries))
		require.Equal(t, references, h.network.listCounted())
	})
}

// The first run of a batch expires before its later ones, so a repetition may find those after its own first run.
func TestBatchWhoseKeyHasExpiredTakesNoEntryOfItsEarlierCopy(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		entries := generateEntries(1, 40, roundBytes/5)
		h.startPublisher()
		time.Sleep(interval / 2)
		h.startBatchUntilCounted("key", entries)
		h = h.failOver()
		time.Sleep(4 * time.Minute)
		h.publishBatch("key", entries)
		time.Sleep(72 * time.Minute)

		repeated := h.startBatchUntilCounted("key", entries)
		h.endTerm()
		h.startTerm()
		references := h.requireBatchPublished(repeated, entries)
		require.Len(t, h.network.listCounted(), 2*len(entries))
		require.Equal(t, references, h.network.listCounted()[len(entries):])
	})
}
