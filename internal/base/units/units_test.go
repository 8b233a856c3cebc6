package units

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormatBytes(t *testing.T) {
	for byteCount, expected := range map[int64]string{0: "0 B", 999: "999 B", 1000: "1.0 kB", 999_950: "1.0 MB", 105_300_000_000: "105.3 GB", math.MaxInt64: "9.2 EB"} {
		require.Equal(t, expected, FormatBytes(byteCount))
	}
}
