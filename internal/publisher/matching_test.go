package publisher_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/publisher"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/vfs/faultfs"
)

// A dead connection looks like a request that still waits.
func TestRetryIsPublishedOnceWhileItsFirstRequestSeemsToWait(t *testing.T) {
	for _, first := range []publisher.Request{{}, {IdempotencyKey: generateKey(), IsKeyGenerated: true, ResubmitterStart: time.Unix(1, 0)}} {
		for _, retryKey := range []string{"", generateKey()} {
			runOnHost(t, func(t *testing.T, h *host) {
				h.startPublisher()
				unread := h.startRequest(t.Context(), first, []byte{1})
				retried := h.publishKeyed(retryKey, 1)
				time.Sleep(3 * interval)
				require.Equal(t, []round.Reference{retried}, h.network.listCounted())
				require.Equal(t, !first.ResubmitterStart.IsZero(), errors.Is((<-unread).err, publishing.ErrTakenByRetry))
			})
		}
	}
}

func TestFailedRequestThatArrivesAfterItsRetryCausesNoResubmission(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		startRequest := func(start time.Time) <-chan result {
			return h.startRequest(t.Context(), publisher.Request{IdempotencyKey: generateKey(), IsKeyGenerated: true, ResubmitterStart: start}, []byte{1})
		}
		retry, late := startRequest(time.Unix(2, 0)), startRequest(time.Unix(1, 0))
		require.ErrorIs(t, (<-late).err, publishing.ErrTakenByRetry)
		require.Equal(t, []round.Reference{h.requirePublished(retry, []byte{1})}, h.network.listCounted())
	})
}

// The standby reads the body only once it leads, and notices the closed connection after that.
func TestHeldRequestIsNotPublishedAfterItsRetry(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		standby := h.newSuccessor()
		require.NoError(t, standby.openPublisher())
		held := standby.MarkArrival(t.Context())
		ctx, cancel := context.WithCancel(held)
		expected := []round.Reference{h.publishKeyed("", 1), h.publishKeyed("key", 2), h.publishKeyed("other", 3)}
		h.stop()
		standby.startTerm()
		time.Sleep(2 * interval)
		standby.startRequest(ctx, publisher.Request{}, []byte{1})
		cancel()
		time.Sleep(2 * interval)
		require.Equal(t, expected, h.network.listCounted())
		expected = append(expected, standby.requirePublished(standby.startRequest(held, publisher.Request{}, []byte{4}), []byte{4}), standby.publishKeyed("", 1))
		require.Equal(t, expected, h.network.listCounted())
	})
}

func TestWaitingRequestWithItsOwnKeyIsNotRepeatedByContent(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		keyed, keyless := h.startKeyedSubmission("own", []byte{1}), h.startSubmission([]byte{1})
		expected := []round.Reference{h.requirePublished(keyed, []byte{1}), h.requirePublished(keyless, []byte{1})}
		require.Equal(t, expected, h.network.listCounted())
	})
}

// The second request is exactly that of TestRetryIsPublishedOnceWhileItsFirstRequestSeemsToWait.
func TestConcurrentEqualSubmissionsWithoutKeysAreEachPublished(t *testing.T) {
	var references []round.Reference
	runOnHost(t, func(_ *testing.T, h *host) {
		h.startPublisher()
		first, second := h.startSubmission([]byte{1}), h.startSubmission([]byte{1})
		references = append(references, h.requirePublished(first, []byte{1}), h.requirePublished(second, []byte{1}))
	})
	knownbug.ExpectFailure(t, "W16", func(t testing.TB) { require.NotEqual(t, references[0], references[1]) })
}

func TestKeyedCopyDoesNotEndTheRetryOfItsBytes(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.abandonRequest(publisher.Request{}, []byte{1})
		time.Sleep(2 * interval)
		keyed, retried := h.publishKeyed("copy", 1), h.publishKeyed("", 1)
		require.Equal(t, []round.Reference{retried, keyed}, h.network.listCounted())
	})
}

func TestLaterRoundTellsASuccessorOfDeliveriesAndGeneratedKeys(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.abandonRequest(publisher.Request{}, []byte{1})
		key := generateKey()
		expected := []round.Reference{h.publishKeyed(key, 1), h.publishKeyed("", 2)}
		h = h.failOver()
		expected = append(expected, h.publishKeyed(generateKey(), 1))
		require.Equal(t, expected[0], h.publishKeyed(key, 1))
		require.Equal(t, expected, h.network.listCounted())
	})
}

// The successor cannot know that the first reply was delivered.
func TestEqualBytesAreANewSubmissionAfterTheLossOfADelivery(t *testing.T) {
	var references []round.Reference
	runOnHost(t, func(_ *testing.T, h *host) {
		h.startPublisher()
		references = append(references, h.publishKeyed(generateKey(), 1), h.failOver().publishKeyed(generateKey(), 1))
	})
	knownbug.ExpectFailure(t, "W16", func(t testing.TB) { require.NotEqual(t, references[0], references[1]) })
}

func TestStaleProofDoesNotEraseADelivery(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.publishKeyed("", 1)
		stale := h.network.getCheckpoint()
		delivered := h.publishKeyed("", 2)
		time.Sleep(2 * time.Second)
		require.NoError(t, h.openPublisher())
		h.learnCheckpoint(stale)
		h.startTerm()
		require.NotEqual(t, delivered, h.publishKeyed("", 2))
	})
}

func TestUndeletedQueueFileIsNotPublishedAgain(t *testing.T) {
	for name, publishWithRetry := range map[string]func(h *host, isUnreadable *atomic.Bool){
		"the retry joins a queued submission": func(h *host, _ *atomic.Bool) {
			h.abandonRequest(publisher.Request{}, []byte{1})
			h.publishKeyed("", 1)
		},
		"the first file is unreadable": func(h *host, isUnreadable *atomic.Bool) {
			isUnreadable.Store(true)
			require.ErrorIs(h.network.t, (<-h.startSubmission([]byte{1})).err, publishing.ErrDiskFailure)
			isUnreadable.Store(false)
			h.publishKeyed("", 1)
		},
		"the key expires before the restart": func(h *host, _ *atomic.Bool) {
			for range 2 {
				h.publishKeyed("key", 1)
				time.Sleep(publishing.RetryWindow * 3 / 4)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, func(t *testing.T, h *host) {
				h.config.Interval = time.Minute
				h.startPublisher()
				var isUnreadable atomic.Bool
				h.fileSystem.SetHook(func(operation faultfs.Operation) error {
					if strings.HasSuffix(operation.Path, "-default") && (operation.Kind == faultfs.KindRemove || operation.IsRead() && isUnreadable.Load()) {
						return syscall.EIO
					}
					return nil
				})
				publishWithRetry(h, &isUnreadable)
				time.Sleep(2 * time.Second)
				h.fileSystem.SetHook(nil)
				h.startPublisher()
				h.publishKeyed("", 2)
				require.Len(t, h.network.listCounted(), 2)
			})
		})
	}
}

// delayNextUpload delays the sync of one upload.
func (h *host) delayNextUpload(delay time.Duration) {
	var isDelayed atomic.Bool
	h.fileSystem.SetHook(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.KindSync && strings.HasPrefix(filepath.Base(operation.Path), "upload-") && !isDelayed.Swap(true) {
			time.Sleep(delay)
		}
		return nil
	})
}

func TestRetryDuringASlowSyncIsPublishedOnce(t *testing.T) {
	for _, delay := range []time.Duration{2 * interval, 10 * interval} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			h.delayNextUpload(delay)
			h.abandonRequest(publisher.Request{}, []byte{1})
			reference := h.publishKeyed("", 1)
			time.Sleep(delay + 2*interval)
			require.Equal(t, []round.Reference{reference}, h.network.listCounted())
		})
	}
}

func TestSlowSyncKeepsTheOrderOfANamespaceAndDelaysNoOther(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.delayNextUpload(2 * interval)
		first, second := h.startSubmission([]byte{1}), h.startSubmission([]byte{2})
		h.requirePublished(h.startCustomerSubmission("other", []byte{3}), []byte{3})
		require.Empty(t, first)
		expected := []round.Reference{h.requirePublished(first, []byte{1}), h.requirePublished(second, []byte{2})}
		require.Equal(t, expected, h.network.listCounted())
	})
}

func TestHangingDiskFailsTheUploadAndStallsThePublisher(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.delayNextUpload(10 * interval)
		require.ErrorIs(t, (<-h.startSubmission([]byte{1})).err, publishing.ErrDiskFailure)
		require.True(t, h.isStalled())
		time.Sleep(10 * interval)
		require.Empty(t, h.listQueueFiles())
		require.Empty(t, h.GetUsage())
	})
}
