package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestSubmissionsOfOneUncertifiedRoundArePublishedAgainInOrder(t *testing.T) {
	for name, abandonRound := range map[string]func(*host){
		"restart":   (*host).startPublisher,
		"next term": func(h *host) { h.endTerm(); h.startTerm() },
		"same term": func(*host) { time.Sleep((giveUpRoundCount + 1) * interval) },
	} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.network.setCertificateDelay(func(header *round.Header) time.Duration {
				return map[round.Number]time.Duration{1: never}[header.Number]
			})
			require.NoError(t, h.openPublisher())
			contents := [][]byte{[]byte("a"), []byte("b"), []byte("c")}
			for _, content := range contents {
				h.startKeyedSubmission(string(content), content)
			}
			h.startTerm()
			time.Sleep(time.Second)
			abandonRound(h)
			time.Sleep(3 * interval)
			var references []round.Reference
			for _, content := range contents {
				references = append(references, h.requirePublished(h.startKeyedSubmission(string(content), content), content))
			}
			require.Equal(t, references, h.network.listReferences(round.DefaultNamespace)[len(contents):], name)
		})
	}
}

func TestNoSubmissionStartsWhileItsPredecessorIsBeingEncoded(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return never })
		h.codec.Scheme = &slowScheme{Scheme: h.codec.Scheme, rowTime: interval / 2}
		require.NoError(t, h.openPublisher())
		time.Sleep(10 * interval)
		h.startSubmission([]byte{1})
		h.startTerm()
		time.Sleep(interval / 4)
		h.startSubmission(generateContent(1, round.RowPayloadBytes+1))
		time.Sleep(5 * interval)
		require.Len(t, h.network.listReferences(round.DefaultNamespace), 1)
	})
}
