package publisher_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// generateEntries returns distinct entries of 8 to maxBytes bytes.
func generateEntries(seed uint64, count, maxBytes int) (entries [][]byte) {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})
	for random := rand.New(source); len(entries) < count; {
		entries = append(entries, make([]byte, 8+random.IntN(maxBytes-7)))
		_, _ = source.Read(entries[len(entries)-1])
	}
	return entries
}

// startBatch returns once entries are queued or refused.
func (h *host) startBatch(namespace, key string, entries [][]byte) <-chan result {
	finished, target := make(chan result, 1), h.Publisher
	go func() {
		acknowledgement, err := target.SubmitBatch(context.Background(), publisher.Request{Namespace: namespace, IdempotencyKey: key}, func() (io.Reader, error) {
			if len(entries) == 0 {
				return nil, io.EOF
			}
			defer func() { entries = entries[1:] }()
			return bytes.NewReader(entries[0]), nil
		})
		finished <- result{acknowledgement, err}
	}()
	synctest.Wait()
	return finished
}

func (h *host) requireBatchPublished(finished <-chan result, entries [][]byte) []round.Reference {
	h.network.t.Helper()
	outcome := <-finished
	require.NoError(h.network.t, outcome.err)
	require.Len(h.network.t, outcome.References, len(entries))
	for index, reference := range outcome.References {
		h.network.requireFetchable(reference, entries[index])
	}
	return outcome.References
}

func (h *host) publishBatch(key string, entries [][]byte) []round.Reference {
	h.network.t.Helper()
	return h.requireBatchPublished(h.startBatch("", key, entries), entries)
}

func TestTenThousandEntriesNeedOneRoundAndOneKeyRun(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.MaxRows = 16
		require.NoError(t, h.openPublisher())
		entries := generateEntries(1, 10_000, 200)
		batch := h.startBatch("", "key", entries)
		h.startTerm()
		references := h.requireBatchPublished(batch, entries)
		require.Equal(t, references, h.network.listCounted())
		header := h.network.listHeaders()[0]
		require.Equal(t, 40, header.DataBytes-len(slices.Concat(entries...)))
		require.Less(t, header.IndexBytes, 42*len(entries))
		require.Equal(t, len(entries), h.GetUsage()[round.DefaultNamespace].Acknowledged.SubmissionCount)
		require.Equal(t, references, h.failOver().publishBatch("key", entries))
	})
}

func TestBatchKeyBelongsToItsEntriesAndTheirBoundaries(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		references := h.publishBatch("key", [][]byte{{1}, {2, 3}})
		for _, other := range [][][]byte{{{1, 2}, {3}}, {{1}}, {{1}, {2, 3}, {4}}, {{1, 2, 3}}} {
			require.ErrorIs(t, (<-h.startBatch("", "key", other)).err, publishing.ErrKeyReused)
		}
		require.Equal(t, references, h.network.listCounted())
	})
}

func TestRefusedBatchQueuesNothing(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		large := generateContent(1, 100_000)
		require.ErrorIs(t, (<-h.startBatch("", "", nil)).err, publisher.ErrEmpty)
		require.ErrorIs(t, (<-h.startBatch("", "", [][]byte{large, {}})).err, publisher.ErrEmpty)
		require.ErrorIs(t, (<-h.startBatch("", "", slices.Repeat([][]byte{{1}}, publisher.MaxBatchEntryCount+1))).err, publisher.ErrTooLarge)
		readers := []io.Reader{bytes.NewReader(large), iotest.ErrReader(io.ErrUnexpectedEOF)}
		_, err := h.SubmitBatch(t.Context(), publisher.Request{}, func() (next io.Reader, _ error) {
			next, readers = readers[0], readers[1:]
			return next, nil
		})
		require.ErrorIs(t, err, publisher.ErrIncomplete)
		require.Empty(t, h.listQueueFiles())
		require.Empty(t, h.GetUsage())
	})
}

func TestInterruptedBatchIsCompletedByItsRetry(t *testing.T) {
	entries := generateEntries(1, 40, roundBytes/5)
	for name, interrupt := range map[string]func(h *host) *host{
		"failover":  (*host).failOver,
		"restart":   func(h *host) *host { h.startPublisher(); return h },
		"next term": func(h *host) *host { h.endTerm(); h.startTerm(); return h },
	} {
		for delay := interval / 2; delay < 5*interval; delay += interval / 2 {
			runOnHost(t, func(t *testing.T, h *host) {
				h.network.setCertificateDelay(func(*round.Header) time.Duration { return interval * 2 / 3 })
				h.startPublisher()
				h.startBatch("", "key", entries)
				restored := h.copyQueue()
				time.Sleep(delay)
				h = interrupt(h)
				references := h.publishBatch("key", entries)
				h.stop()
				restored.startPublisher()
				time.Sleep(2 * interval)
				require.Equal(t, references, h.network.listCounted(), "%s after %s", name, delay)
			})
		}
	}
}

func TestRetryOfASlowBatchIsPublishedOnceForAnHourAfterItsAcknowledgement(t *testing.T) {
	entries := generateEntries(1, 160, roundBytes/5)
	for name, publishSlowly := range map[string]func(h *host) (*host, []round.Reference){
		"it takes longer than the retry window": func(h *host) (*host, []round.Reference) {
			h.config.Interval = 5 * time.Minute
			h.startPublisher()
			return h, h.publishBatch("key", entries)
		},
		"its retry comes late": func(h *host) (*host, []round.Reference) {
			h.config.Interval = time.Minute
			h.startPublisher()
			h.startBatch("", "key", entries)
			time.Sleep(3 * time.Minute)
			h = h.failOver()
			time.Sleep(publishing.RetryWindow - 5*time.Minute)
			return h, h.publishBatch("key", entries)
		},
	} {
		runOnHost(t, func(t *testing.T, h *host) {
			h, references := publishSlowly(h)
			time.Sleep(publishing.RetryWindow)
			require.Equal(t, references, h.publishBatch("key", entries), name)
			require.Equal(t, references, h.failOver().publishBatch("key", entries), name)
			require.Equal(t, references, h.network.listCounted(), name)
		})
	}
}

func TestRetryOfAFailedBatchAwaitsItsUndecidedRounds(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = time.Second
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return 5 * time.Second })
		var isUnreadable atomic.Bool
		h.onRelease = func(header *round.Header) { isUnreadable.Store(header.Number == 2) }
		h.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.IsRead() && strings.Contains(operation.Path, "data-") && isUnreadable.Load() {
				return syscall.EIO
			}
			return nil
		})
		h.startPublisher()
		entries := generateEntries(1, 40, roundBytes/5)
		require.ErrorIs(t, (<-h.startBatch("", "key", entries)).err, publishing.ErrDiskFailure)
		isUnreadable.Store(false)
		require.ErrorIs(t, (<-h.startBatch("", "key", entries)).err, publishing.ErrNotCertified)
		time.Sleep(5 * time.Second)
		references := h.publishBatch("key", entries)
		require.Equal(t, references, h.network.listCounted())
	})
}

func TestOneNamespaceFillsEveryRoundWhileCommitsTakeSeveralIntervals(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.Interval = time.Second
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return 2500 * time.Millisecond })
		require.NoError(t, h.openPublisher())
		contents := generateEntries(1, 100, roundBytes/4)
		var submissions []<-chan result
		for _, content := range contents {
			submissions = append(submissions, h.startSubmission(content))
		}
		h.startTerm()
		var references []round.Reference
		for index, submission := range submissions {
			references = append(references, h.requirePublished(submission, contents[index]))
		}
		require.Equal(t, references, h.network.listCounted())
		require.Equal(t, slices.Repeat([]int{maxRows}, 10), h.network.listRowCounts()[:10])
	})
}

// injectRandomFault mostly does nothing. It returns the active host and a stopped backup, and reports whether a process has ended.
func injectRandomFault(h, backup *host, random *rand.Rand) (active, nextBackup *host, hasEnded bool) {
	switch random.IntN(120) {
	case 0:
		h.endTerm()
		h.startTerm()
	case 1:
		h.startPublisher()
		return h, backup, true
	case 2:
		return h.failOver(), backup, true
	case 3:
		h.stop()
		nextBackup = h.copyQueue()
		backup.startPublisher()
		return backup, nextBackup, true
	}
	return h, backup, false
}

// Rounds lack certificates at random, and terms, processes and disks end. Each client has a few
// requests open, and repeats them in order after a failure.
func TestEntriesAreListedOnceAndInOrderUnderRandomFaults(t *testing.T) {
	for seed := range uint64(12) {
		runOnHost(t, func(t *testing.T, h *host) {
			random := rand.New(rand.NewPCG(seed, 1))
			h.config.Interval, h.config.MaxRows, h.network.giveUpDelay = time.Second, 1+int(seed%3), 8*time.Second
			h.codec.Scheme = &slowScheme{Scheme: h.codec.Scheme, rowTime: time.Duration(seed%2) * 200 * time.Millisecond}
			h.network.setCertificateDelay(func(header *round.Header) time.Duration {
				delays := rand.New(rand.NewPCG(seed, header.Number))
				if delays.IntN(25) == 0 {
					return never
				}
				return time.Duration(delays.IntN(3000)) * time.Millisecond
			})
			type request struct {
				namespace, key string
				entries        [][]byte
				finished       <-chan result
			}
			var open []*request
			expected := map[string][]round.Reference{}
			h.startPublisher()
			backup := h.copyQueue()
			for createdCount := 0; createdCount < 40 || len(open) > 0; time.Sleep(300 * time.Millisecond) {
				if synctest.Wait(); createdCount < 40 && len(open) < 8 {
					createdCount++
					next := &request{namespace: fmt.Sprint("n", random.IntN(5)/3), key: fmt.Sprint(createdCount)}
					next.entries = generateEntries(seed<<8|uint64(createdCount), 1+random.IntN(1<<random.IntN(7)), 8+1<<random.IntN(15))
					next.finished, open = h.startBatch(next.namespace, next.key, next.entries), append(open, next)
				}
				var isRepeated bool
				h, backup, isRepeated = injectRandomFault(h, backup, random)
				isBlocked := map[string]bool{}
				open = slices.DeleteFunc(open, func(waiting *request) bool {
					if len(waiting.finished) > 0 && !isBlocked[waiting.namespace] && !isRepeated {
						if outcome := <-waiting.finished; !errors.Is(outcome.err, publishing.ErrNotCertified) {
							repeated := make(chan result, 1)
							repeated <- outcome
							expected[waiting.namespace] = append(expected[waiting.namespace], h.requireBatchPublished(repeated, waiting.entries)...)
							return true
						}
						waiting.finished = h.startBatch(waiting.namespace, waiting.key, waiting.entries)
					} else if isRepeated {
						waiting.finished = h.startBatch(waiting.namespace, waiting.key, waiting.entries)
					}
					isBlocked[waiting.namespace] = true
					return false
				})
			}
			time.Sleep(30 * time.Second)
			for namespace, references := range expected {
				require.Equal(t, references, h.network.listEntries(namespace, h.network.getCheckpoint().CountsRange), "seed %d", seed)
			}
		})
	}
}
