package publisher_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// forEachPowerLoss runs test for every k, of which there must be over minOperationCount. Its runUntilPowerLoss calls a function,
// cuts the power before that makes its k-th write, sync, rename or removal, and restores it afterwards.
func forEachPowerLoss(t *testing.T, minOperationCount int64, test func(t *testing.T, h *host, runUntilPowerLoss func(func()))) {
	var operationCount atomic.Int64
	faultIndex := int64(0)
	for operationCount.Load() >= faultIndex && !t.Failed() {
		faultIndex++
		for _, random := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, uint64(faultIndex)))} {
			operationCount.Store(0)
			runOnHost(t, func(t *testing.T, h *host) {
				test(t, h, func(run func()) {
					h.fileSystem.SetHook(func(operation faultfs.Operation) error {
						if !operation.IsRead() && operation.Kind != faultfs.KindOpen && operationCount.Add(1) == faultIndex {
							h.kill()
							assert.NoError(t, h.fileSystem.LosePower(random))
						}
						return nil
					})
					run()
					h.stop()
					h.fileSystem.SetHook(nil)
					h.fileSystem.Restart()
				})
			})
		}
	}
	t.Logf("the last power loss was at operation %d", faultIndex)
	require.Greater(t, faultIndex, minOperationCount)
}

// The network records every release, and fails on a second header or a gap.
func TestPowerLossAtEveryOperation(t *testing.T) {
	batches := [][][]byte{
		{[]byte("first submission")}, {generateContent(1, roundBytes+50_000)}, generateEntries(1, 20, roundBytes/10), generateEntries(2, 3, 100), {[]byte("last submission")},
	}
	forEachPowerLoss(t, 40, func(t *testing.T, h *host, runUntilPowerLoss func(func())) {
		var submissions []<-chan result
		queuedCount := 0
		runUntilPowerLoss(func() {
			if h.openPublisher() == nil {
				for index, entries := range batches {
					submissions = append(submissions, h.startBatch("", fmt.Sprint(index), entries))
					if h.GetUsage()[round.DefaultNamespace].Queued.SubmissionCount == len(slices.Concat(batches[:index+1]...)) {
						queuedCount = index + 1
					}
				}
				h.startTerm()
				time.Sleep(3*interval + interval/2)
			}
		})
		h.startPublisher()
		time.Sleep(4*interval + interval/2)
		usage := h.GetUsage()[round.DefaultNamespace]
		require.Zero(t, usage.Queued)
		require.Empty(t, h.listQueueFiles())
		// An upload whose last sync failed may have survived.
		if usage.Acknowledged.SubmissionCount > len(slices.Concat(batches[:queuedCount]...)) {
			queuedCount++
		}
		require.Len(t, slices.Concat(batches[:queuedCount]...), usage.Acknowledged.SubmissionCount)
		listed := h.network.listCounted()
		var expected []round.Reference
		for index, entries := range batches[:queuedCount] {
			references := h.publishBatch(fmt.Sprint(index), entries)
			if outcome := <-submissions[index]; outcome.err == nil {
				require.Equal(t, references, outcome.References, "submission %d", index)
			}
			expected = append(expected, references...)
		}
		require.Equal(t, expected, listed)
		require.Equal(t, expected, h.network.listReferences(round.DefaultNamespace))
		for _, header := range h.network.listHeaders() {
			rounds, err := h.disk.ListRounds(header.Number, header.Number)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(rounds[0].Variants, func(variant store.Variant) bool {
				return variant.Hash == header.Hash && variant.Columns == round.AllColumns()
			}), "round %d", header.Number)
		}
	})
}

func TestNothingIsAcknowledgedOrDeletedWithoutACertificate(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		quorumReturnsAt := time.Now().Add(4 * interval)
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return time.Until(quorumReturnsAt) })
		require.NoError(t, h.openPublisher())
		submittedAt, submission := time.Now(), h.startSubmission([]byte{1})
		h.startTerm()
		require.ErrorIs(t, (<-submission).err, publishing.ErrNotCertified)
		require.Equal(t, 3*interval, time.Since(submittedAt))
		require.Equal(t, []int{1, 0, 0}, h.network.listRowCounts())
		require.Len(t, h.listQueueFiles(), 1)

		reference := h.requirePublished(h.startSubmission([]byte{1}), []byte{1})
		require.Equal(t, []round.Reference{reference}, h.network.listReferences(round.DefaultNamespace))
	})
}

func TestUncertifiedSubmissionStartsAgainInTheNextTerm(t *testing.T) {
	for name, changeTerm := range map[string]func(*host){
		"restart":      (*host).startPublisher,
		"same process": func(h *host) { h.endTerm(); h.startTerm() },
	} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, func(t *testing.T, h *host) {
				require.NoError(t, h.openPublisher())
				content := generateContent(1, 2*roundBytes+1)
				small := h.startSubmission([]byte{1})
				h.abandonRequest(publisher.Request{IdempotencyKey: getContentKey(content)}, content)
				h.startTerm()
				time.Sleep(interval + interval/2)
				changeTerm(h)
				references := []round.Reference{h.requirePublished(small, []byte{1}), h.requirePublished(h.startSubmission(content), content)}
				require.EqualValues(t, 3, references[1].Round.Number)
				require.Equal(t, references, h.network.listReferences(round.DefaultNamespace))
			})
		})
	}
}

func TestSignedRoundIsNotReleasedAfterItsTerm(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		time.Sleep(time.Second)
		time.Sleep(time.Until(h.network.listHeaders()[0].ReleasedAt.Add(interval - time.Millisecond)))
		h.endTerm()
		time.Sleep(3 * interval)
		require.Len(t, h.network.listHeaders(), 1)
	})
}

func TestReplacementOfASupersededRoundIsNotStoredBeforeItsRelease(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.initial.NewestRound = 2
		h.startPublisher()
		time.Sleep(time.Second)
		time.Sleep(time.Until(h.network.listHeaders()[0].ReleasedAt.Add(interval - time.Millisecond)))
		for _, expected := range []round.Number{1, 2} {
			_, newest := h.disk.GetBounds()
			require.Equal(t, expected, newest)
			time.Sleep(2 * time.Millisecond)
		}
	})
}

func TestOnlyTheSubmissionsOfAnAbandonedRoundArePublishedAgain(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.network.setCertificateDelay(func(header *round.Header) time.Duration {
			return map[round.Number]time.Duration{1: never}[header.Number]
		})
		require.NoError(t, h.openPublisher())
		first := h.startSubmission([]byte{1})
		h.startTerm()
		time.Sleep(time.Second)
		second := h.startSubmission([]byte{2})
		other := h.startCustomerSubmission("other", []byte{3})
		require.ErrorIs(t, (<-other).err, publishing.ErrNotCertified, "checkpoints decide rounds in order")
		require.ErrorIs(t, (<-first).err, publishing.ErrNotCertified)
		require.ErrorIs(t, (<-second).err, publishing.ErrNotCertified)
		time.Sleep(giveUpRoundCount * interval)
		abandoned, successor := h.requirePublished(h.startSubmission([]byte{1}), []byte{1}), h.requirePublished(h.startSubmission([]byte{2}), []byte{2})
		require.Equal(t, [2]int{2 + giveUpRoundCount + 1, 0}, [2]int{int(abandoned.Round.Number), abandoned.Offset})
		require.Equal(t, []round.Reference{abandoned, successor}, h.network.listReferences(round.DefaultNamespace)[1:])
		retried := h.requirePublished(h.startCustomerSubmission("other", []byte{3}), []byte{3})
		require.EqualValues(t, 2, retried.Round.Number)
		require.Len(t, h.network.listReferences("other"), 1)
	})
}

func TestDeposedPublisherSendsSubmittersAwayAndEmptiesItsQueue(t *testing.T) {
	runOnHost(t, func(t *testing.T, deposed *host) {
		deposed.startPublisher()
		time.Sleep(time.Second)
		submission := deposed.startSubmission([]byte{1})
		deposed.endTerm()
		time.Sleep(2 * interval)
		active := newHost(t, deposed.network)
		deposed.network.term.Publisher = round.Hash{1}
		active.onRelease = func(header *round.Header) { deposed.injectEvent(core.HeaderVerified{Header: header}) }
		active.startPublisher()
		time.Sleep(time.Second)
		require.EqualValues(t, 2, active.requirePublished(active.startSubmission([]byte{1}), []byte{1}).Round.Number, "the retry is in the first round")
		require.ErrorContains(t, (<-submission).err, "another publisher")
		require.Empty(t, deposed.listQueueFiles())
	})
}

func TestRoundIsDurableAtItsRelease(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.onRelease = func(*round.Header) { assert.NoError(t, h.fileSystem.LosePower(nil)) }
		require.NoError(t, h.openPublisher())
		submission := h.startSubmission([]byte{1})
		h.startTerm()
		reference := h.requirePublished(submission, []byte{1})
		h.stop()
		h.fileSystem.Restart()
		require.NoError(t, h.openPublisher())
		_, err := h.disk.ReadColumn(reference.Round, round.ColumnCount-1)
		require.NoError(t, err)
	})
}

func TestFullDiskStopsNeitherRoundsNorAcknowledgements(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		content := generateContent(1, 2*roundBytes+1)
		submission := h.startKeyedSubmission("key", content)
		h.fileSystem.SetFull(true)
		h.startTerm()
		reference := h.requirePublished(submission, content)
		require.Equal(t, []int{2, 2, 1}, h.network.listRowCounts())

		// The failed record is written once the disk has space.
		h.fileSystem.SetFull(false)
		time.Sleep(interval)
		h.startPublisher()
		require.Equal(t, reference, h.requirePublished(h.startKeyedSubmission("key", content), content))
	})
}

func TestEmptyAndOldDisksContinueTheNetworksChain(t *testing.T) {
	runOnHost(t, func(t *testing.T, old *host) {
		require.NoError(t, old.openPublisher())
		content := generateContent(1, 3*roundBytes)
		old.startSubmission(content)
		old.startTerm()
		time.Sleep(interval + interval/2)
		old.stop()

		empty := newHost(t, old.network)
		require.NoError(t, empty.openPublisher())
		time.Sleep(3 * interval)
		require.Len(t, old.network.listHeaders(), 2)
		empty.startTerm()
		time.Sleep(interval + interval/2)
		empty.stop()
		require.Len(t, old.network.listHeaders(), 4)

		// The submission that round 3 interrupted starts again.
		old.startPublisher()
		require.EqualValues(t, 5, old.requirePublished(old.startSubmission(content), content).Round.Number)
	})
}

func TestLostLedgerOrSegmentsNeverCauseASecondHeader(t *testing.T) {
	for _, pattern := range []string{"queue/rounds-*", "store/segments/*"} {
		runOnHost(t, func(t *testing.T, h *host) {
			h.startPublisher()
			time.Sleep(time.Second)
			h.requirePublished(h.startSubmission([]byte{1}), []byte{1})
			h.stop()
			paths, err := filepath.Glob(filepath.Join(h.directory, pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
			}
			h.startPublisher()
			time.Sleep(time.Second)
			require.EqualValues(t, 3, h.requirePublished(h.startSubmission([]byte{2}), []byte{2}).Round.Number)
		})
	}
}

func TestQueueAndCheckpointOfFormatVersion1(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		require.NoError(t, h.disk.WriteState("publisher-checkpoint", []byte(`{"header":"AQ==","start":{"sequence":1,"offset":9},"end":{"sequence":1,"offset":19}}`)))
		contents := [][]byte{[]byte("answered"), generateContent(1, roundBytes), []byte("queued")}
		for sequence, content := range contents {
			name := fmt.Sprintf("%020d-%#x", sequence, sha256.Sum256(content))
			require.NoError(t, os.WriteFile(filepath.Join(h.options.Directory, name), content, 0o600))
		}
		h.startPublisher()
		h.requirePublished(h.startSubmission([]byte("new")), []byte("new"))
		references := h.network.listReferences(round.DefaultNamespace)
		require.Len(t, references, 3)
		h.network.requireFetchable(references[0], contents[1])
		h.network.requireFetchable(references[1], contents[2])
	})
}
