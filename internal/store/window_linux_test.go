package store_test

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	windowRounds  = 129_600
	memberColumns = 8
	kzgProofBytes = 48
)

var windowRowCount = flag.Int("window-rows", 1, "rows in each round of BenchmarkFullWindow; each takes 2.2 GB of disk")

// acceptingScheme has the sizes of kzg and accepts any data.
type acceptingScheme struct{ commitment.Scheme }

func (acceptingScheme) ProofBytes() int                                { return kzgProofBytes }
func (acceptingScheme) VerifyBatch(*round.Header, []round.Chunk) error { return nil }

// buildMemberBatches returns a round as a member writes it: columns, then verdict.
func buildMemberBatches(b *testing.B, number round.Number, data []byte) []store.Batch {
	commitments := slices.Repeat([][]byte{make([]byte, kzgProofBytes)}, *windowRowCount)
	header, err := round.SignHeader(testKey, testOptions.NetworkID, round.ID{Number: number - 1}, time.Unix(0, 0), commitments)
	require.NoError(b, err)
	chunks := make([]round.Chunk, memberColumns)
	for column := range chunks {
		chunks[column] = round.Chunk{Round: header.ID, Column: column, Rows: round.RowRange{Count: *windowRowCount}, Data: data}
	}
	verified, err := commitment.Codec{Scheme: acceptingScheme{}}.Verify(header, chunks)
	require.NoError(b, err)
	return []store.Batch{
		{Header: header, Columns: slices.Collect(slices.Chunk(verified, 1))},
		{Header: header, Verdict: &store.Verdict{AcceptedAt: time.Unix(1, 0)}},
	}
}

// evictSegments removes the content of the store's files from the page cache.
func evictSegments(b *testing.B, directory string) {
	for _, path := range findFiles(b, directory, "segments/*") {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, file.Sync())
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

// BenchmarkFullWindow writes a member's 18 days to a real disk and measures the
// store at that size. Run it with -benchtime 1x.
func BenchmarkFullWindow(b *testing.B) {
	directory := filepath.Join(b.TempDir(), "store")
	options := store.Options{NetworkID: testOptions.NetworkID, RetentionRounds: windowRounds}
	data := make([]byte, *windowRowCount*(round.CellBytes+kzgProofBytes))
	disk, err := store.Open(vfs.OS, directory, options)
	require.NoError(b, err)
	for number := round.Number(1); number <= windowRounds; {
		var batches []store.Batch
		for ; len(batches) < 512 && number <= windowRounds; number++ {
			batches = append(batches, buildMemberBatches(b, number, data)...)
		}
		require.NoError(b, disk.Commit(batches...))
	}
	require.NoError(b, disk.Close())

	measure := func(unit string, count int, run func()) {
		durations := make([]float64, count)
		for index := range durations {
			startedAt := time.Now()
			run()
			durations[index] = time.Since(startedAt).Seconds() * 1000
		}
		slices.Sort(durations)
		if count > 1 {
			b.ReportMetric(durations[count/2], unit+"-p50-ms")
			unit += "-p99"
		}
		b.ReportMetric(durations[count*99/100], unit+"-ms")
	}
	readColumn := func(number round.Number) {
		rounds, err := disk.ListRounds(number, number)
		require.NoError(b, err)
		column, err := disk.ReadColumn(round.ID{Number: number, Hash: rounds[0].Variants[0].Hash}, memberColumns-1)
		require.NoError(b, err)
		require.Equal(b, data, column.Chunk().Data)
	}

	evictSegments(b, directory)
	measure("cold-open", 1, func() { disk, err = store.Open(vfs.OS, directory, options) })
	require.NoError(b, err)
	defer disk.Close()
	measure("cold-oldest", 1, func() { readColumn(1) })
	random := rand.New(rand.NewPCG(1, 1))
	measure("cold-read", 500, func() { readColumn(1 + random.Uint64N(windowRounds)) })
	evictSegments(b, directory)
	measure("cold-list-all", 1, func() {
		for first := round.Number(1); first <= windowRounds; first += 1024 {
			rounds, err := disk.ListRounds(first, first+1023)
			require.NoError(b, err)
			require.Len(b, rounds, int(min(1024, windowRounds-first+1)))
		}
	})
	usedBytes, _, err := disk.GetUsage()
	require.NoError(b, err)
	b.ReportMetric(float64(usedBytes)/float64(windowRounds*memberColumns*len(data)), "disk/data")

	oldest := round.Number(1)
	measure("prune-round", 250, func() { oldest++; require.NoError(b, disk.PruneBefore(oldest)) })
	measure("prune-segment", 100, func() { oldest += 256; require.NoError(b, disk.PruneBefore(oldest)) })
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-rss-MiB")
}
