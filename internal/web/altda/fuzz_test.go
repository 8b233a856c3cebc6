package altda

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func FuzzParseCommitment(f *testing.F) {
	f.Add(fmt.Sprintf("0x0143%x", round.Reference{Round: round.ID{Number: 1}, Length: 5}.Encode()))
	f.Add("0x01")
	f.Fuzz(func(t *testing.T, text string) {
		if reference, err := parseCommitment(text); err == nil {
			require.Equal(t, strings.TrimPrefix(strings.ToLower(text), "0x"), fmt.Sprintf("0143%x", reference.Encode()))
		}
	})
}
