package publisher

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestLongestFileNameOfRelease050IsParsed(t *testing.T) {
	expected := publishing.Submission{
		Sequence: math.MaxInt64, AfterRound: math.MaxUint64, Namespace: strings.Repeat("n-", 32), Length: 1,
		TokenID: tokens.ID(math.MaxUint64), Digest: round.Hash{1}, Key: round.Hash{2},
	}
	parsed, _ := parseFileName(fmt.Sprintf("09223372036854775807.18446744073709551615.f.3w5e11264sgsf-%s-%s-%s", expected.Digest, expected.Key, expected.Namespace), 1)
	require.Equal(t, expected, parsed)
}

func FuzzParseFileName(f *testing.F) {
	f.Add(fmt.Sprintf("3.1.t.z-%s-%s-roll-up", round.Hash{1}, round.Hash{2}))
	f.Add("00000000000000000003-" + round.Hash{1}.String())
	f.Add("upload-1.tmp")
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, ok := parseFileName(name, 1); ok {
			require.NoError(t, round.CheckNamespace(parsed.Namespace))
			require.NotContains(t, name, "/")
		}
	})
}

func FuzzDecodeLegacyLine(f *testing.F) {
	f.Add([]byte(`{"totals":{"default":{"submission_count":1}},"records":[{"sequence":1}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		text := fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(body), body)
		_, isTornLineValid := decodeLegacyLine(text[:len(text)-1])
		require.False(t, isTornLineValid)
		if _, ok := decodeLegacyLine(text); ok {
			require.True(t, json.Valid(body))
		}
	})
}

func FuzzDecodeLogFrames(f *testing.F) {
	f.Add([]byte(`{"added":{"namespace":"a","length":2}}`), append([]byte{0, 0, 0, 0, 0, 0, 0, 2}, make([]byte, 34)...))
	f.Fuzz(func(t *testing.T, text, data []byte) {
		if !json.Valid(text) {
			return
		}
		frame := appendFrame(nil, json.RawMessage(text), data)
		for range decodeFrames[logChange](frame[:len(frame)-1]) {
			require.Fail(t, "a torn frame was decoded")
		}
		for record, data := range decodeFrames[logChange](frame) {
			if stored := new(submissionLog).decodeSubmission(record.Added, data, 0); stored != nil {
				remainingBytes := stored.Length
				for _, entry := range stored.ListEntries() {
					require.Positive(t, entry.Length)
					remainingBytes -= entry.Length
				}
				require.Zero(t, remainingBytes)
			}
		}
	})
}

func FuzzReadCheckpoint(f *testing.F) {
	f.Add([]byte(`{"header":"AQ==","start":{"sequence":1,"offset":9},"end":{"sequence":2,"offset":19}}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		states := storetest.NewMemory()
		require.NoError(t, states.WriteState(queuePositionKey, encoded))
		if _, err := readFirstQueuedSequence(states); err == nil {
			require.True(t, json.Valid(encoded))
		}
	})
}
