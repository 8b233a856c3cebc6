package readapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseRange(f *testing.F) {
	for _, text := range []string{"0-9", "0-1, 4-", "-5", "5-", "9-0", "0-9223372036854775807", "9223372036854775807-"} {
		f.Add(text, int64(7))
	}
	f.Fuzz(func(t *testing.T, text string, totalBytes int64) {
		for _, parsed := range parseRanges(text, max(1, totalBytes)) {
			offset, length := parsed.offset, parsed.length
			require.Positive(t, length)
			require.True(t, offset >= 0 && length <= max(1, totalBytes)-offset, "offset %d, length %d", offset, length)
		}
	})
}
