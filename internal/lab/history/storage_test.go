package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzColumns(f *testing.F) {
	f.Add("0100000000000000000000000000Ff80")
	f.Add("01")
	f.Fuzz(func(t *testing.T, text string) {
		var columns Columns
		if columns.UnmarshalText([]byte(text)) == nil {
			encoded, err := columns.MarshalText()
			require.NoError(t, err)
			require.Equal(t, strings.ToLower(text), string(encoded))
		}
	})
}
