package publisher_test

import (
	"context"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// A dead connection looks like a request that still waits, and a proxy may deliver a request after its retry.
func TestRetryIsPublishedOnceWhileItsFirstRequestSeemsToWait(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		unread := h.startKeyedSubmission("key", []byte{1})
		retried := h.publishKeyed("key", 1)
		time.Sleep(3 * interval)
		require.Equal(t, []round.Reference{retried}, h.network.listCounted())
		require.Equal(t, retried, h.requirePublished(unread, []byte{1}))
	})
}

// The standby reads the body only once it leads, and notices the closed connection after that.
func TestHeldRequestIsNotPublishedAfterItsRetry(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		standby := h.newSuccessor()
		require.NoError(t, standby.openPublisher())
		expected := []round.Reference{h.publishKeyed("held", 1), h.publishKeyed("key", 2)}
		h.stop()
		standby.startTerm()
		time.Sleep(2 * interval)
		ctx, cancel := context.WithCancel(t.Context())
		standby.startRequest(ctx, publisher.Request{IdempotencyKey: "held"}, []byte{1})
		cancel()
		time.Sleep(2 * interval)
		require.Equal(t, expected, h.network.listCounted())
	})
}

func TestConcurrentEqualSubmissionsAreEachPublished(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		var submissions []<-chan result
		for _, key := range []string{"", "", "own", "other"} {
			submissions = append(submissions, h.startKeyedSubmission(key, []byte{1}))
		}
		var expected []round.Reference
		for _, submission := range submissions {
			expected = append(expected, h.requirePublished(submission, []byte{1}))
		}
		require.Equal(t, expected, h.network.listCounted())
	})
}

func TestEqualBytesWithoutTheKeyAreANewSubmissionAfterAnyFailure(t *testing.T) {
	for _, key := range []string{"", "new"} {
		runOnHost(t, func(t *testing.T, h *host) {
			require.NoError(t, h.openPublisher())
			h.abandonRequest(publisher.Request{}, []byte{1})
			h.abandonRequest(publisher.Request{}, []byte{1})
			h.startPublisher()
			h.publishKeyed("first", 1)
			last := h.failOver().publishKeyed(key, 1)
			require.Equal(t, []round.Reference{last}, h.network.listCounted()[3:])
		})
	}
}

// The term ends between the votes for a checkpoint and its notice.
func TestRequestWithoutAKeyIsPublishedOnceAcrossTerms(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return never })
		require.NoError(t, h.openPublisher())
		submission := h.startKeyedSubmission("", []byte{1})
		h.startTerm()
		time.Sleep(time.Second)
		h.network.certifyRound(core.RoundCertified{Header: h.network.listHeaders()[0]})
		h.endTerm()
		h.startTerm()
		require.Equal(t, h.network.listCounted(), []round.Reference{h.requirePublished(submission, []byte{1})})
	})
}

func TestUndeletedQueueFileIsNotPublishedAgain(t *testing.T) {
	for name, publishWithRetry := range map[string]func(h *host, content []byte, isUnreadable *atomic.Bool){
		"the retry joins a queued submission": func(h *host, content []byte, _ *atomic.Bool) {
			h.abandonRequest(publisher.Request{IdempotencyKey: "key"}, content)
			h.publishKeyed("key", content...)
		},
		"the first file is unreadable": func(h *host, content []byte, isUnreadable *atomic.Bool) {
			isUnreadable.Store(true)
			require.ErrorIs(h.network.t, (<-h.startSubmission(content)).err, publishing.ErrDiskFailure)
			isUnreadable.Store(false)
			h.publishKeyed("", content...)
		},
		"the key expires before the restart": func(h *host, content []byte, _ *atomic.Bool) {
			for range 2 {
				h.publishKeyed("key", content...)
				time.Sleep(publishing.RetryWindow * 3 / 4)
			}
		},
	} {
		for prefix, content := range uploadsByFile {
			t.Run(name+"/"+prefix, func(t *testing.T) {
				runOnHost(t, func(t *testing.T, h *host) {
					h.config.Interval = time.Minute
					h.startPublisher()
					var isUnreadable atomic.Bool
					h.fileSystem.SetHook(func(operation faultfs.Operation) error {
						if strings.HasPrefix(filepath.Base(operation.Path), prefix) && (operation.Kind == faultfs.KindRemove || operation.IsRead() && isUnreadable.Load()) {
							return syscall.EIO
						}
						return nil
					})
					publishWithRetry(h, content, &isUnreadable)
					time.Sleep(2 * time.Second)
					h.fileSystem.SetHook(nil)
					h.startPublisher()
					h.publishKeyed("", 2)
					require.Len(t, h.network.listCounted(), 2)
				})
			})
		}
	}
}

// delayNextSync delays one sync of a file whose name has prefix.
func (h *host) delayNextSync(prefix string, delay time.Duration) {
	var isDelayed atomic.Bool
	h.fileSystem.SetHook(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.KindSync && strings.HasPrefix(filepath.Base(operation.Path), prefix) && !isDelayed.Swap(true) {
			time.Sleep(delay)
		}
		return nil
	})
}

// uploadsByFile has, by the prefix of a file's name, a submission whose upload syncs that file first.
var uploadsByFile = map[string][]byte{"submissions-": {1}, "data-": generateContent(1, 100_000)}

func TestRetryDuringASlowSyncIsPublishedOnce(t *testing.T) {
	for prefix, content := range uploadsByFile {
		for _, delay := range []time.Duration{2 * interval, 10 * interval} {
			runOnHost(t, func(t *testing.T, h *host) {
				h.startPublisher()
				h.delayNextSync(prefix, delay)
				h.abandonRequest(publisher.Request{IdempotencyKey: "key"}, content)
				if prefix == "submissions-" && delay > publishing.GetTimeout(interval) { // Every upload needs the log.
					require.ErrorIs(t, (<-h.startKeyedSubmission("key", content)).err, publishing.ErrDiskFailure)
					time.Sleep(delay - 4*interval)
				}
				reference := h.publishKeyed("key", content...)
				time.Sleep(delay + 2*interval)
				require.Equal(t, []round.Reference{reference}, h.network.listCounted())
			})
		}
	}
}

func TestSlowSyncOfADataFileKeepsTheOrderOfANamespaceAndDelaysNoOther(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.delayNextSync("data-", 2*interval)
		first, second := h.startSubmission(uploadsByFile["data-"]), h.startSubmission([]byte{2})
		h.requirePublished(h.startCustomerSubmission("other", []byte{3}), []byte{3})
		require.Empty(t, first)
		expected := []round.Reference{h.requirePublished(first, uploadsByFile["data-"]), h.requirePublished(second, []byte{2})}
		require.Equal(t, expected, h.network.listCounted())
	})
}

func TestUploadsDuringASyncShareTheNextAndKeepTheirOrder(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		var syncCount atomic.Int64
		h.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.KindSync && strings.HasPrefix(filepath.Base(operation.Path), "submissions-") {
				syncCount.Add(1)
				time.Sleep(time.Second)
			}
			return nil
		})
		for index := range byte(200) {
			h.startSubmission([]byte{index})
		}
		time.Sleep(3 * time.Second)
		require.EqualValues(t, 2, syncCount.Load())
		require.NoError(t, h.fileSystem.LosePower(nil))
		h.stop()
		h.fileSystem.SetHook(nil)
		h.fileSystem.Restart()
		h.startPublisher()
		time.Sleep(interval)
		counted := h.network.listCounted()
		require.Len(t, counted, 200)
		for index, reference := range counted {
			h.network.requireFetchable(reference, []byte{byte(index)})
		}
	})
}

func TestHangingDiskFailsTheUploadAndStallsThePublisher(t *testing.T) {
	for prefix, content := range uploadsByFile {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			h.delayNextSync(prefix, 10*interval)
			require.ErrorIs(t, (<-h.startSubmission(content)).err, publishing.ErrDiskFailure)
			require.True(t, h.isStalled())
			time.Sleep(10 * interval)
			require.Empty(t, h.listQueueFiles())
			require.Empty(t, h.GetUsage())
		})
	}
}
