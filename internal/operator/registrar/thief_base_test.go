package registrar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// The operator chooses round 3, the last one before the thief's committee took over, as the base.
func TestBaseKeepsNoDecisionOfAThiefsCommittee(t *testing.T) {
	genuine, forged := countRounds(1, 2, 3), countRounds(1, 2, 3, 4, 5)
	forged.Term = round.Term{Counter: testTerm.Counter + 1, Nonce: testTerm.Nonce, Committee: round.Hash{1}}
	forged.Retention.Floor = 3
	// A span without a summary states that its rounds have no entry.
	forged.Index = checkpoint.Index{{First: 1, Last: 2, Level: 1, Round: getHeader(3).ID}}
	base, err := checkpoint.DecodeContents(encodeTestBase(3, forged, genuine, genuine, genuine))
	require.NoError(t, err)
	require.Equal(t, genuine.Round, base.Round)
	knownbug.ExpectFailure(t, "S17", func(t testing.TB) {
		require.LessOrEqual(t, base.Retention.Floor, round.Number(1), "the thief's floor expires acknowledged rounds")
	})
	knownbug.ExpectFailure(t, "S17", func(t testing.TB) { require.Empty(t, base.Index, "the thief's span hides acknowledged entries") })
}
