package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestOnlyADeposedPublishersLateRoundStartsNoWindow(t *testing.T) {
	h := History{Releases: []Release{
		{Round: 4, At: 10, Term: round.Term{Counter: 1}},
		{Round: 4, At: 20, Term: round.Term{Counter: 2}},
		{Round: 5, At: 30, Term: round.Term{Counter: 2}},
		{Round: 5, At: 40, Term: round.Term{Counter: 1}},
		{Round: 6, At: 50, Term: round.Term{Counter: 1}},
	}}
	for index, expected := range []Time{10, 20, 30, 30, 50} {
		require.Equal(t, expected, h.GetRetentionStart(&h.Releases[index]))
	}
}
