package publisher_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// abandonRequest queues content and disconnects.
func (h *host) abandonRequest(request publisher.Request, content []byte) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	h.startRequest(ctx, request, content)
}

func TestKeyIsARetryForAnHourAndAcrossRestarts(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		content := []byte("content")
		h.abandonRequest(publisher.Request{IdempotencyKey: "key"}, content)
		time.Sleep(2 * interval)
		h.stop()
		time.Sleep(publishing.RetryWindow)
		h.startPublisher()
		reference := h.requirePublished(h.startKeyedSubmission("key", content), content)
		require.Equal(t, []round.Reference{reference}, h.network.listReferences(round.DefaultNamespace))

		time.Sleep(interval)
		h.startPublisher()
		require.Equal(t, reference, h.publishKeyed("key", content...))
		again := h.publishKeyed("", content...)
		require.NotEqual(t, reference, again)
		require.NotEqual(t, again, h.publishKeyed("", content...))
		require.Equal(t, publisher.Volume{SubmissionCount: 3, Bytes: 21}, h.GetUsage()[round.DefaultNamespace].Acknowledged)
	})
}

func TestIdempotencyKeyBelongsToItsBytesAndNamespaceUntilItExpires(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = 5 * time.Minute
		require.NoError(t, h.openPublisher())
		submission := h.startKeyedSubmission("key", []byte{1})
		require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{2})).err, publishing.ErrNotCertified)
		foreign := h.startRequest(t.Context(), publisher.Request{Namespace: "other", IdempotencyKey: "key"}, []byte{1})
		h.startTerm()
		reference := h.requirePublished(submission, []byte{1})
		require.ErrorIs(t, (<-h.startKeyedSubmission("key", []byte{2})).err, publishing.ErrKeyReused)
		require.NotEqual(t, reference, h.requirePublished(foreign, []byte{1}))
		time.Sleep(publishing.RetryWindow)
		require.Equal(t, reference, h.requirePublished(h.startKeyedSubmission("key", []byte{1}), []byte{1}))
		time.Sleep(publishing.RetryWindow)
		h.requirePublished(h.startKeyedSubmission("key", []byte{2}), []byte{2})

		// The totals outlive the segment that held the first records.
		h.startPublisher()
		segments, err := filepath.Glob(filepath.Join(h.options.Directory, "rounds-*"))
		require.NoError(t, err)
		require.Len(t, segments, 1)
		require.Equal(t, map[string]publisher.Usage{
			round.DefaultNamespace: {Acknowledged: publisher.Volume{SubmissionCount: 2, Bytes: 2}},
			"other":                {Acknowledged: publisher.Volume{SubmissionCount: 1, Bytes: 1}},
		}, h.GetUsage())
	})
}

func TestReducedDurabilityOfAnyRoundIsReported(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return never })
		require.NoError(t, h.openPublisher())
		submission := h.startSubmission(generateContent(1, roundBytes+1))
		h.startTerm()
		time.Sleep(interval + interval/2)
		headers := h.network.listHeaders()
		h.injectEvent(h.newCertification(core.RoundCertified{Header: headers[1], IsDurabilityReduced: true}))
		time.Sleep(time.Second)
		require.Empty(t, submission)
		h.injectEvent(h.newCertification(core.RoundCertified{Header: headers[0]}))
		require.True(t, (<-submission).IsDurabilityReduced)
	})
}

func TestCertifiedSubmissionIsNotPublishedAgainAfterALongOutage(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.onRelease = func(header *round.Header) {
			h.network.certifyRound(core.RoundCertified{Header: header})
			h.kill()
		}
		require.NoError(t, h.openPublisher())
		submission := h.startSubmission([]byte{1})
		h.startTerm()
		require.ErrorIs(t, (<-submission).err, publisher.ErrStopped)
		h.stop()
		time.Sleep(24 * time.Hour)
		h.onRelease = nil
		require.NoError(t, h.openPublisher())
		time.Sleep(2 * publishing.RetryWindow)
		retry := h.startSubmission([]byte{1})
		h.startTerm()
		require.EqualValues(t, 1, h.requirePublished(retry, []byte{1}).Round.Number)
	})
}

func TestQueueIsDroppedForAnotherPublishersTermAtAnyClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		runOnHost(t, func(t *testing.T, h *host) {
			observeHeader := func() {
				h.injectEvent(core.HeaderVerified{Header: &round.Header{Term: round.Term{Counter: 1, Publisher: round.Hash{1}}, ReleasedAt: time.Now().Add(offset)}})
				time.Sleep(time.Second)
			}
			require.NoError(t, h.openPublisher())
			h.startSubmission([]byte{1})
			observeHeader()
			require.Len(t, h.listQueueFiles(), 1, "its submitter awaits the election")
			require.NoError(t, h.openPublisher())
			time.Sleep(time.Second)
			observeHeader()
			require.Empty(t, h.listQueueFiles())
		})
	}
}

func TestRetryAtAWipedPublisherHasTheDurabilityOfEachOfItsRounds(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(header *round.Header) time.Duration {
			return map[round.Number]time.Duration{2: never}[header.Number]
		})
		h.onRelease = func(header *round.Header) {
			time.AfterFunc(time.Second, func() {
				h.network.certifyRound(core.RoundCertified{Header: header, IsDurabilityReduced: header.Number == 2})
			})
		}
		require.NoError(t, h.openPublisher())
		contents := [][]byte{{1}, generateContent(1, 2*roundBytes), {2}}
		for _, content := range contents {
			h.startSubmission(content)
		}
		h.startTerm()
		time.Sleep(4 * interval)
		wiped := h.failOver()
		for index, content := range contents {
			retry := <-wiped.startSubmission(content)
			require.Equal(t, h.network.listCounted()[index], retry.Reference)
			require.Equal(t, index == 1, retry.IsDurabilityReduced)
		}
	})
}

func TestAnsweredRetryIsNotCountedAsQueued(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.jobDelay = time.Millisecond
		h.startPublisher()
		h.publishKeyed("key", 1)
		require.NoError(t, h.openPublisher())
		retry := h.startKeyedSubmission("key", []byte{1})
		h.startTerm()
		h.requirePublished(retry, []byte{1})
		require.Equal(t, publisher.Usage{Acknowledged: publisher.Volume{SubmissionCount: 1, Bytes: 1}}, h.GetUsage()[round.DefaultNamespace])
	})
}
