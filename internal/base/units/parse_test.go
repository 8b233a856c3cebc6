package units

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseBytes(t *testing.T) {
	for text, expected := range map[string]int64{
		"500 GB": 500e9, "1.5TB": 1.5e12, "1,5 tb": 1.5e12, " 500G ": 500e9, "500\u00a0Gb": 500e9, ".5 TB": 5e11,
		"0.250 TB": 250e9, "1.1 TB": 1.1e12, "400 GiB": 400 << 30, "2Ti": 2 << 40, "800 MB": 800e6, "1500 GB": 1.5e12,
	} {
		parsed, err := ParseBytes(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, parsed, text)
	}
	for _, text := range []string{"", "500", "GB", "0 GB", "-1 GB", "500 Gbit", "1e3 GB", "1 500 GB", "1,500.5 GB", "5000 PB", "500 GB extra"} {
		_, err := ParseBytes(text)
		require.ErrorIs(t, err, ErrInvalidSize, text)
	}
	for _, text := range []string{"1,500 GB", "1.500 GB"} {
		_, err := ParseBytes(text)
		require.ErrorIs(t, err, ErrAmbiguousSize, text)
	}
}
