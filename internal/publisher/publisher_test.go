package publisher_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/publisher"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/vfs/faultfs"
)

var generateContent = commitmenttest.GeneratePayload

// slowScheme takes rowTime for each row and counts the rows that it started.
type slowScheme struct {
	commitment.Scheme
	rowTime  time.Duration
	rowCount atomic.Int64
}

func (s *slowScheme) EncodeRow(row []byte) (commitment.EncodedRow, error) {
	s.rowCount.Add(1)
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
		contents := [][]byte{{1}, bytes.Repeat([]byte{0xff}, 1000), generateContent(1, 3*roundBytes-1001), generateContent(2, roundBytes+1), {2}}
		var submissions []<-chan result
		for _, content := range contents {
			submissions = append(submissions, h.startSubmission(content))
		}
		retry := h.startSubmission(contents[2])
		h.SetCaughtUp(nil)
		for index, expected := range [][2]int{{1, 0}, {1, 1}, {1, 1001}, {4, 0}, {5, 1}} {
			reference := h.requirePublished(submissions[index], contents[index])
			require.Equal(t, expected, [2]int{int(reference.Round.Number), reference.Offset})
		}
		require.EqualValues(t, 1, h.requirePublished(retry, contents[2]).Round.Number)
		time.Sleep(time.Second)
		require.Equal(t, 1, h.network.getNewest().RowCount())
		require.Equal(t, publisher.Status{IsCaughtUp: true, ReleasedRound: 5, MaxQueueBytes: 1000 * roundBytes}, h.GetStatus())
		files, err := h.fileSystem.ListDirectory(h.options.Directory)
		require.NoError(t, err)
		require.Empty(t, files)
	})
}

func TestEncodesRowsAsTheyFill(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		scheme := &slowScheme{Scheme: h.options.Codec.Scheme, rowTime: 100 * time.Millisecond}
		h.options.Codec.Scheme = scheme
		h.startPublisher()
		time.Sleep(interval / 4)
		content := generateContent(1, round.RowPayloadBytes+1)
		submission := h.startSubmission(content)
		require.EqualValues(t, 1, scheme.rowCount.Load())
		require.EqualValues(t, 2, h.requirePublished(submission, content).Round.Number)
	})
}

func TestSlowEncodingShrinksRoundsInsteadOfDelayingThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	runOnHost(t, func(t *testing.T, h *host) {
		h.options.Parameters.MaxRows = 16
		h.options.Codec.Scheme = &slowScheme{Scheme: h.options.Codec.Scheme, rowTime: 2 * time.Second}
		h.startPublisher()
		time.Sleep(time.Second)
		content := generateContent(1, 24*round.RowPayloadBytes)
		h.requirePublished(h.startSubmission(content), content)
		// Round 2 measures the encoding time.
		headers := h.network.listHeaders()[1:]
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
		_, err := h.Submit(t.Context(), io.MultiReader(bytes.NewReader([]byte{1}), iotest.ErrReader(io.ErrUnexpectedEOF)))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		h.fileSystem.SetFull(true)
		require.ErrorIs(t, (<-h.startSubmission([]byte{1})).err, publisher.ErrQueueFull)
		h.fileSystem.SetFull(false)

		content := generateContent(1, 100_000)
		submission := h.startSubmission(content)
		require.ErrorIs(t, (<-h.startSubmission([]byte{1})).err, publisher.ErrQueueFull)
		h.SetCaughtUp(nil)
		require.Zero(t, h.requirePublished(submission, content).Offset)
		h.requirePublished(h.startSubmission([]byte{1}), []byte{1})

		submission = h.startSubmission([]byte{2})
		h.stop()
		require.ErrorIs(t, (<-submission).err, publisher.ErrStopped)
		require.ErrorIs(t, (<-h.startSubmission([]byte{3})).err, publisher.ErrStopped)
	})
}

func TestSubmissionCountIsBounded(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		for index := range publisher.MaxSubmissionCount {
			h.startSubmission([]byte{byte(index), byte(index >> 8)})
		}
		require.ErrorIs(t, (<-h.startSubmission([]byte{1})).err, publisher.ErrQueueFull)
	})
}

func TestCanceledSubmissionIsStillPublished(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := h.Submit(ctx, bytes.NewReader([]byte("content")))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		h.SetCaughtUp(nil)
		time.Sleep(time.Second)
		require.True(t, bytes.HasPrefix(h.network.joinPayloads(1), []byte("content")))
	})
}

func TestDamagedQueueFileFailsOnlyItsSubmission(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		require.NoError(t, h.openPublisher())
		damaged, intact := h.startSubmission(generateContent(1, roundBytes+9)), h.startSubmission([]byte("intact"))
		paths, err := filepath.Glob(filepath.Join(h.options.Directory, "*"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(paths[0], generateContent(2, roundBytes+9), 0o600))
		h.SetCaughtUp(nil)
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
		h.options.Parameters.MaxRows = 48
		var peakHeapBytes uint64
		h.options.OnRelease = func(_ context.Context, header *round.Header, _ []commitment.VerifiedChunk) {
			assert.NoError(t, h.disk.PruneBefore(header.Number))
			var statistics runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			peakHeapBytes = max(peakHeapBytes, statistics.HeapAlloc)
		}
		h.startPublisher()
		reference, err := h.Submit(t.Context(), io.LimitReader(zeroReader{}, contentBytes))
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

func TestOpenRejectsAnotherKey(t *testing.T) {
	for _, key := range []ed25519.PrivateKey{nil, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))} {
		_, err := publisher.Open(publisher.Options{Parameters: testParameters, PrivateKey: key})
		require.ErrorContains(t, err, "does not match")
	}
}
