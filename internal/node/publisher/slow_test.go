package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestSlowRoundIsNotPublishedAgainAtAShortInterval(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = 100 * time.Millisecond
		h.network.setCertificateDelay(func(header *round.Header) time.Duration { return time.Duration(header.RowCount()) * 5 * time.Second })
		h.startPublisher()
		submission := h.startSubmission([]byte{1})
		time.Sleep(10 * time.Second)
		require.Len(t, h.network.listReferences(round.DefaultNamespace), 1)
		h.requirePublished(submission, []byte{1})
	})
}
