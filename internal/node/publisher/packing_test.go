package publisher_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node/publisher"
)

func TestSmallSubmissionIsInTheNextRoundBesideBatchesOfSmallEntries(t *testing.T) {
	for _, entryBytes := range []int{20, 32, 100} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.config.MaxRows, h.config.CoreCount = 16, 2
			h.codec.Scheme = &slowScheme{Scheme: h.codec.Scheme, rowTime: 100 * time.Millisecond}
			h.startPublisher()
			h.startBatch("backlog", "", slices.Repeat([][]byte{make([]byte, entryBytes)}, publisher.MaxBatchEntryCount))
			for index := range 2 {
				first := h.requirePublished(h.startCustomerSubmission(fmt.Sprint("early-", index), []byte{1}), []byte{1})
				time.Sleep(time.Until(h.network.listHeaders()[first.Round.Number-1].ReleasedAt.Add(interval - 2*time.Second))) // The index is encoded after the cutoff, which delays the release.
				late := h.requirePublished(h.startCustomerSubmission(fmt.Sprint("late-", index), make([]byte, 1000)), make([]byte, 1000))
				require.Equal(t, first.Round.Number+1, late.Round.Number, "entries of %d bytes", entryBytes)
				require.Len(t, h.network.listHeaders(), int(late.Round.Number))
			}
		})
	}
}

func TestSubmissionThatEachTermRestartsIsRefused(t *testing.T) {
	// The first ends by the number of restarts, and the second by their duration.
	for retentionRounds, termCount := range map[uint64]int{1000: 9, 24: 5} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.config.RetentionRounds = retentionRounds
			h.startPublisher()
			large, small := h.startSubmission(generateContent(1, 10*roundBytes)), h.startSubmission([]byte{1})
			for range termCount {
				time.Sleep(5 * interval)
				h.endTerm()
				h.startTerm()
			}
			require.Len(t, large, 1)
			require.ErrorIs(t, (<-large).err, publisher.ErrQueueFull)
			require.NoError(t, (<-small).err)
		})
	}
}
