package publishing

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

func TestOverheadOfOneSubmissionIsBounded(t *testing.T) {
	require.LessOrEqual(t, GetEntryBytes(strings.Repeat("n", 64))+ContinuationBytes+round.IndexPrefixBytes, MaxOverheadBytes)
}

func FuzzDecodeRuns(f *testing.F) {
	id := round.ID{Number: 7, Hash: round.Hash{7}}
	runs := []locatedRun{{keyRun{shortHash{1}, shortHash{2}, 3, 4}, origin{id, 7}}, {keyRun{shortHash{5}, shortHash{6}, 7, 1}, origin{round.ID{Number: 2}, 3}}}
	decoded, err := decodeRuns(id, encodeRuns(id.Number, runs))
	require.NoError(f, err)
	require.Equal(f, runs, []locatedRun{decoded.getRun(0), decoded.getRun(1)})
	f.Add(encodeRuns(id.Number, runs))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeRuns(id, encoded)
		for index := 0; err == nil && index < len(decoded.runs); index++ {
			require.Positive(t, decoded.runs[index].entryCount)
			require.LessOrEqual(t, decoded.getRun(index).lastRound, id.Number)
		}
	})
}

func getTestRunID(number round.Number, index int) shortHash {
	return computeRunID(kindKey, "", round.Hash{byte(number), byte(number >> 8)}, index)
}

// fillKeyTable adds rounds from 1 on, each of which expires at its number.
func fillKeyTable(roundCount round.Number, runCount int) *keyTable {
	table := newKeyTable()
	for number := round.Number(1); number <= roundCount; number++ {
		added := &keyRound{id: round.ID{Number: number}, runs: make([]keyRun, runCount), expiresAt: time.Duration(number)}
		for index := range added.runs {
			added.runs[index] = keyRun{id: getTestRunID(number, index), offset: uint32(index)}
		}
		table.markCounted(added, nil)
	}
	return table
}

func TestKeyTableFindsExactlyTheRunsThatCountAndHaveNotExpired(t *testing.T) {
	table := fillKeyTable(40, 50)
	table.rounds[29].isCounted = false
	table.deleteExpired(11)
	for number := round.Number(1); number <= 41; number++ {
		for index := range 50 {
			found, isFound := table.findRun(getTestRunID(number, index), func(locatedRun) bool { return true })
			require.Equal(t, number > 10 && number != 30 && number != 41, isFound)
			require.True(t, !isFound || found.firstRound.Number == number && int(found.offset) == index)
		}
	}
}

// BenchmarkKeyTable holds 75 minutes of 1,000 keys a second, in rounds of 2 s.
func BenchmarkKeyTable(b *testing.B) {
	const roundCount, runCount = 2250, 2000
	var table *keyTable
	for b.Loop() {
		table = fillKeyTable(roundCount, runCount)
	}
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	b.ReportMetric(float64(statistics.HeapAlloc)/float64(table.lastSerial), "B/key")
}

func FuzzDecodeTrailer(f *testing.F) {
	header := &round.Header{ID: round.ID{Number: 7}, DataBytes: 1000}
	entry := round.IndexEntry{Namespace: "rollup", Reference: round.Reference{Round: header.ID, Offset: 900, Length: 100}}
	index := entry.AppendEncoding(nil)
	entry.Namespace = round.ReservedNamespace
	seed, err := proto.Marshal(&wire.RoundMetadata{
		Keys:          []*wire.RetryKey{{Hash: make([]byte, 32)}},
		Tokens:        []*wire.TokenEntry{{Name: round.DefaultNamespace, Hash: make([]byte, 32)}},
		InheritedKeys: []*wire.InheritedKey{{Round: 1, Hash: make([]byte, 32)}},
	})
	require.NoError(f, err)
	f.Add(entry.AppendEncoding(index), seed)
	f.Fuzz(func(t *testing.T, index, encoded []byte) {
		entries, extent, _ := splitIndex(header, index)
		require.LessOrEqual(t, extent.End(), header.DataBytes)
		metadata, _ := decodeMetadata(encoded, len(entries))
		for _, key := range metadata.GetKeys() {
			require.Less(t, int(key.EntryIndex), len(entries))
			require.Len(t, key.Hash, len(round.Hash{}))
		}
		for _, key := range metadata.GetInheritedKeys() {
			require.Len(t, key.Hash, len(round.Hash{}))
		}
		for _, token := range metadata.GetTokens() {
			require.Len(t, token.Hash, len(round.Hash{}))
		}
	})
}
