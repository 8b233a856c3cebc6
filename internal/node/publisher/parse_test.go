package publisher

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestLongestFileNameFitsAndIsParsed(t *testing.T) {
	expected := publishing.Submission{
		Sequence: math.MaxInt64, AfterRound: math.MaxUint64, Namespace: strings.Repeat("n", 64), Length: 1,
		TokenID: tokens.Token{Hash: round.Hash{0xff}}.GetID(),
	}
	name := getFileName(expected)
	require.LessOrEqual(t, len(name), 255)
	parsed, _ := parseFileName(name, 1)
	require.Equal(t, expected, parsed)
}

func FuzzParseFileName(f *testing.F) {
	f.Add(getFileName(publishing.Submission{Sequence: 3, Digest: round.Hash{1}, Key: round.Hash{2}, Namespace: "roll-up"}))
	f.Add("00000000000000000003-" + round.Hash{1}.String())
	f.Add("upload-1.tmp")
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, ok := parseFileName(name, 1); ok {
			reparsed, isValid := parseFileName(getFileName(parsed), 1)
			require.True(t, isValid)
			require.Equal(t, parsed, reparsed)
			require.NotContains(t, name, "/")
		}
	})
}

func FuzzDecodeLedgerLine(f *testing.F) {
	seed, err := json.Marshal(ledgerLine{
		Records: []publishing.Acknowledgement{{Reference: round.Reference{Round: round.ID{Number: 1}, Length: 1}}},
		Totals:  map[string]Volume{round.DefaultNamespace: {SubmissionCount: 1}},
	})
	require.NoError(f, err)
	_, ok := decodeLine(frameLine(seed))
	require.True(f, ok)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		text := frameLine(body)
		_, isTornLineValid := decodeLine(text[:len(text)-1])
		require.False(t, isTornLineValid)
		if line, ok := decodeLine(text); ok {
			_, err := json.Marshal(line.Records)
			require.NoError(t, err)
		}
	})
}

func FuzzReadCheckpoint(f *testing.F) {
	f.Add([]byte(`{"header":"AQ==","start":{"sequence":1,"offset":9},"end":{"sequence":2,"offset":19}}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		states := storetest.NewMemory()
		require.NoError(t, states.WriteState(queuePositionKey, encoded))
		if _, err := readQueuePosition(states); err == nil {
			require.True(t, json.Valid(encoded))
		}
	})
}
