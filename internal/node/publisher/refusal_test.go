package publisher_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node/publisher"
)

func TestRefusedBatchIsDecodedOnlyIfItsKeyIsKnown(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.options.MaxQueueBytes = 1 << 20
		require.NoError(t, h.openPublisher())
		require.Empty(t, h.startKeyedSubmission("queued", make([]byte, 1<<20)))
		const entryCount = 1000
		for key, isKnown := range map[string]bool{"": false, "new": false, "queued": true} {
			decodedCount := 0
			_, err := h.SubmitBatch(t.Context(), publisher.Request{IdempotencyKey: key}, func() (io.Reader, error) {
				if decodedCount == entryCount {
					return nil, io.EOF
				}
				decodedCount++
				return bytes.NewReader(make([]byte, 1000)), nil
			})
			require.Error(t, err)
			require.Equal(t, isKnown, decodedCount == entryCount, "key %q", key)
			if !isKnown {
				require.ErrorIs(t, err, publisher.ErrQueueFull)
			}
		}
	})
}
