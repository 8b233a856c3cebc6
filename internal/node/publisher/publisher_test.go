package publisher_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// slowScheme takes rowTime for each row, and loadTime more for the first.
type slowScheme struct {
	commitment.Scheme
	loadTime, rowTime time.Duration
	rowCount          atomic.Int64
}

func (s *slowScheme) EncodeRow(row []byte) (commitment.EncodedRow, error) {
	if s.rowCount.Add(1) == 1 {
		time.Sleep(s.loadTime)
	}
	time.Sleep(s.rowTime)
	return s.Scheme.EncodeRow(row)
}

func TestReleasesEveryIntervalAtTheSignedTime(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.KindSync {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})
		h.startPublisher()
		time.Sleep(4*interval + interval/2)
		h.stop()
		headers := h.network.listHeaders()
		require.Len(t, headers, 5)
		for index, header := range headers {
			require.Zero(t, header.RowCount())
			require.WithinDuration(t, header.ReleasedAt, h.network.releaseTimes[index], 0)
			require.Equal(t, time.Duration(index)*interval, header.ReleasedAt.Sub(headers[0].ReleasedAt))
		}
	})
}

func TestPacksSubmissionsIntoAndAcrossRounds(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		entryBytes, capacity := publishing.GetEntryBytes(round.DefaultNamespace), publishing.GetRoundCapacity(maxRows, round.DefaultNamespace)
		contents := [][]byte{{1}, bytes.Repeat([]byte{0xff}, 1000), generateContent(1, 3*capacity-1001-publishing.ContinuationBytes), generateContent(2, capacity+entryBytes), {2}}
		var submissions []<-chan result
		for _, content := range contents {
			h.abandonRequest(publisher.Request{IdempotencyKey: getContentKey(content)}, content)
		}
		for _, content := range contents {
			submissions = append(submissions, h.startSubmission(content))
		}
		h.startTerm()
		var references []round.Reference
		for index, expected := range [][2]int{{1, 0}, {1, 1}, {1, 1001}, {4, 0}, {5, 1}} {
			references = append(references, h.requirePublished(submissions[index], contents[index]))
			require.Equal(t, expected, [2]int{int(references[index].Round.Number), references[index].Offset})
		}
		require.Equal(t, references, h.network.listReferences(round.DefaultNamespace))
		require.Equal(t, []int{2, 2, 2, 2, 1}, h.network.listRowCounts())
		synctest.Wait()
		require.Empty(t, h.listQueueFiles())
	})
}

// listQueueFiles returns the data files, and then the segments of the submission log.
func (h *host) listQueueFiles() []string {
	paths, err := filepath.Glob(filepath.Join(h.options.Directory, "[0ds]*"))
	require.NoError(h.network.t, err)
	return paths
}

func TestEncoderIsLoadedBeforeTheTerm(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.codec.Scheme = &slowScheme{Scheme: h.codec.Scheme, loadTime: 3 * time.Second, rowTime: 200 * time.Millisecond}
		require.NoError(t, h.openPublisher())
		time.Sleep(4 * time.Second)
		submission := h.startSubmission([]byte{1})
		h.startTerm()
		time.Sleep(1500 * time.Millisecond)
		require.Len(t, submission, 1)
	})
}

// The row time is that of 6.5 core-seconds for a round.
func TestFullRoundsEverySecondOnEightCores(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.MaxRows, h.config.Interval, h.config.CoreCount = 48, time.Second, 8
		h.codec.Scheme = &slowScheme{Scheme: h.codec.Scheme, rowTime: 135 * time.Millisecond}
		h.network.setCertificateDelay(func(*round.Header) time.Duration { return 1100 * time.Millisecond })
		h.startPublisher()
		content := generateContent(1, 9*48*round.RowPayloadBytes)
		h.requirePublished(h.startSubmission(content), content)
		require.Equal(t, slices.Repeat([]int{48}, 7), h.network.listRowCounts()[2:9])
		headers := h.network.listHeaders()
		require.Equal(t, 8*time.Second, headers[8].ReleasedAt.Sub(headers[0].ReleasedAt))
	})
}

func TestRoundsShrinkWhileSamplingLags(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.MaxRows, h.config.Interval = 8, time.Second
		member := membership.NewRecord(testParameters.PublisherKey, nil, 1, custody.NewHistory(8))
		h.initial.Directory = membership.NewDirectory([]*membership.Record{member})
		// Up to round 30, the links carry 5 rows a second.
		var idleAt time.Time
		var worstDelay time.Duration
		h.network.setCertificateDelay(func(header *round.Header) time.Duration {
			delay := 300 * time.Millisecond
			if header.Number <= 30 {
				delay = max(0, time.Until(idleAt)) + time.Duration(header.RowCount())*time.Second/5
				idleAt, worstDelay = time.Now().Add(delay), max(worstDelay, delay)
			}
			report := &wire.SamplingReport{RowCount: uint32(header.RowCount()), Milliseconds: uint32(delay.Milliseconds())}
			time.AfterFunc(delay, func() { h.injectEvent(core.MessageReceived{Peer: member.NodeID, Message: report}) })
			return delay
		})
		h.startPublisher()
		h.injectEvent(core.PeerConnected{Peer: member.NodeID})
		content := generateContent(1, 200*round.RowPayloadBytes)
		h.requirePublished(h.startSubmission(content), content)
		h.stop()
		rowCounts, carriedRows := h.network.listRowCounts(), 0
		for _, rowCount := range rowCounts[:30] {
			carriedRows += rowCount
		}
		require.Less(t, worstDelay, 3*time.Second, rowCounts)
		require.Greater(t, carriedRows, 30*5*3/4, rowCounts)
		require.Equal(t, 8, rowCounts[35], rowCounts)
	})
}

func TestEmptyRoundsDoNotEnlargeARoundThatIsRepeated(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.MaxRows = 8
		member := membership.NewRecord(testParameters.PublisherKey, nil, 1, custody.NewHistory(8))
		h.initial.Directory = membership.NewDirectory([]*membership.Record{member})
		h.network.setCertificateDelay(func(header *round.Header) time.Duration {
			if header.RowCount() <= 3 {
				return 300 * time.Millisecond
			}
			report := &wire.SamplingReport{RowCount: uint32(header.RowCount()), Milliseconds: uint32(2 * h.config.Interval.Milliseconds())}
			time.AfterFunc(h.config.Interval/2, func() { h.injectEvent(core.MessageReceived{Peer: member.NodeID, Message: report}) })
			return time.Hour
		})
		h.startPublisher()
		h.injectEvent(core.PeerConnected{Peer: member.NodeID})
		content := generateContent(1, 7*round.RowPayloadBytes)
		h.startSubmission(content)
		time.Sleep(giveUpDelay + 10*h.config.Interval)
		h.requirePublished(h.startSubmission(content), content) // The first request has timed out.
		rowCounts := h.network.listRowCounts()
		require.Equal(t, []int{8, 3, 3, 2}, slices.DeleteFunc(rowCounts, func(rowCount int) bool { return rowCount == 0 }))
	})
}

func TestSlowEncodingShrinksRoundsInsteadOfDelayingThem(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.MaxRows, h.config.CoreCount = 16, 2
		h.codec.Scheme = &slowScheme{Scheme: h.codec.Scheme, rowTime: 2 * time.Second}
		h.startPublisher()
		time.Sleep(time.Second)
		content := generateContent(1, 24*round.RowPayloadBytes)
		h.requirePublished(h.startSubmission(content), content)
		headers := h.network.listHeaders()
		require.Greater(t, len(headers), 3)
		for index := range headers[1:] {
			require.Equal(t, interval, headers[index+1].ReleasedAt.Sub(headers[index].ReleasedAt))
		}
	})
}

func TestSubmitRefusals(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.options.MaxQueueBytes = 100_000
		require.NoError(t, h.openPublisher())
		require.ErrorIs(t, (<-h.startSubmission(nil)).err, publisher.ErrEmpty)
		require.ErrorIs(t, (<-h.startSubmission(make([]byte, 100_001))).err, publisher.ErrTooLarge)
		_, err := h.Submit(t.Context(), publisher.Request{}, io.MultiReader(bytes.NewReader([]byte{1}), iotest.ErrReader(io.ErrUnexpectedEOF)))
		require.ErrorIs(t, err, publisher.ErrIncomplete)
		h.fileSystem.SetFull(true)
		require.ErrorIs(t, (<-h.startSubmission([]byte{1})).err, publisher.ErrQueueFull)
		h.fileSystem.SetFull(false)
		require.Empty(t, h.listQueueFiles())

		content := generateContent(1, 100_000)
		h.abandonRequest(publisher.Request{IdempotencyKey: getContentKey(content)}, content)
		require.ErrorIs(t, (<-h.startSubmission([]byte{1})).err, publisher.ErrQueueFull)
		retry := h.startSubmission(content)
		h.startTerm()
		reference := h.requirePublished(retry, content)
		require.Equal(t, []round.Reference{reference}, h.network.listCounted())
		h.requirePublished(h.startSubmission([]byte{1}), []byte{1})

		submission := h.startSubmission([]byte{2})
		h.stop()
		require.ErrorIs(t, (<-submission).err, publisher.ErrStopped)
		require.ErrorIs(t, (<-h.startSubmission([]byte{3})).err, publisher.ErrStopped)
	})
}

func TestSmallSubmissionsAreBoundedByTheQueuesBytes(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.options.MaxQueueBytes = 1 << 20
		require.NoError(t, h.openPublisher())
		for index := range 256 {
			h.abandonRequest(publisher.Request{}, []byte{byte(index)})
		}
		require.Equal(t, 256, h.getStatus().QueuedCount)
		require.ErrorIs(t, (<-h.startSubmission([]byte{1})).err, publisher.ErrQueueFull)
	})
}

func TestCanceledSubmissionIsStillPublished(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := h.Submit(ctx, publisher.Request{IdempotencyKey: getContentKey([]byte("content"))}, bytes.NewReader([]byte("content")))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		h.startTerm()
		time.Sleep(time.Second)
		retried := h.requirePublished(h.startSubmission([]byte("content")), []byte("content"))
		require.Equal(t, []round.Reference{retried}, h.network.listReferences(round.DefaultNamespace))
	})
}

func TestDamagedQueueFileFailsOnlyItsSubmission(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		damaged, intact := h.startSubmission(generateContent(1, roundBytes+9)), h.startSubmission([]byte("intact"))
		require.NoError(t, os.WriteFile(h.listQueueFiles()[0], generateContent(2, roundBytes+9), 0o600))
		h.startTerm()
		require.ErrorContains(t, (<-damaged).err, "does not match its digest")
		h.requirePublished(intact, []byte("intact"))
	})
}

func TestClockSetBackDoesNotStallRounds(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		var offset atomic.Int64
		h.options.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		h.startPublisher()
		time.Sleep(interval / 2)
		offset.Store(int64(-24 * time.Hour))
		time.Sleep(5 * interval)
		require.GreaterOrEqual(t, len(h.network.listHeaders()), 4)
	})
}

func TestLargeSubmissionUsesBoundedMemory(t *testing.T) {
	const contentBytes, maxHeapBytes = 200_000_000, 100 << 20
	runOnHost(t, func(t *testing.T, h *host) {
		h.config.MaxRows = 48
		var peakHeapBytes uint64
		h.network.discardsPayloads = true
		h.onRelease = func(header *round.Header) {
			assert.NoError(t, h.disk.PruneBefore(header.Number))
			var statistics runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			peakHeapBytes = max(peakHeapBytes, statistics.HeapAlloc)
		}
		h.startPublisher()
		reference, err := h.Submit(t.Context(), publisher.Request{}, io.LimitReader(zeroReader{}, contentBytes))
		require.NoError(t, err)
		h.stop()
		require.EqualValues(t, contentBytes, reference.Length)
		t.Logf("peak live heap: %d bytes", peakHeapBytes)
		require.Less(t, peakHeapBytes, uint64(maxHeapBytes))
	})
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

// failingScheme fails while isFailing is set.
type failingScheme struct {
	commitment.Scheme
	isFailing atomic.Bool
}

func (s *failingScheme) EncodeRow(row []byte) (commitment.EncodedRow, error) {
	if s.isFailing.Load() {
		return commitment.EncodedRow{}, commitment.ErrMismatch
	}
	return s.Scheme.EncodeRow(row)
}

func TestRoundIsPackedAgainAfterAnEncoderError(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		scheme := &failingScheme{Scheme: h.codec.Scheme}
		h.codec.Scheme = scheme
		require.NoError(t, h.openPublisher())
		content := generateContent(1, 2*roundBytes)
		submission := h.startSubmission(content)
		h.startTerm()
		time.Sleep(time.Second)
		scheme.isFailing.Store(true)
		time.Sleep(interval)
		scheme.isFailing.Store(false)
		require.EqualValues(t, 1, h.requirePublished(submission, content).Round.Number)
	})
}
