package tokens

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// Round 2 creates a token and round 3 revokes it. The author of round 4 has read neither, and then round 2 returns.
func TestRecordOfAnEarlierReleaseFromAfterALossConfirmsNoReturningToken(t *testing.T) {
	checkReturningToken := func(revokedCount uint32) error {
		keeper := newMixedNetwork(t).newKeeper(0)
		scanRound(keeper, 1, Token{Name: "unrelated", Hash: HashSecret("unrelated"), IsRevoked: true})
		scanRound(keeper, 2, Token{Name: "former", Hash: HashSecret("former")})
		keeper.MarkUnread(3)
		keeper.CheckRecord(4, &wire.ReservedRecord{FirstTokenRound: 1, RevokedCount: revokedCount})
		keeper.RevokeUnconfirmed(nil)
		return checkSecret(keeper, "former")
	}
	require.ErrorIs(t, checkReturningToken(wire.MaxTokenEntries), ErrRevoked)
	err := checkReturningToken(1) // 81e0f60 counts the revocations that it knows.
	knownbug.ExpectFailure(t, "S33", func(t testing.TB) { require.ErrorIs(t, err, ErrRevoked) })
}

// The author of round 5 has given up rounds 2 and 3, and has written its table again in round 4, which is lost too.
func TestRecordFromAfterTwoLossesConfirmsNoReturningToken(t *testing.T) {
	keeper := newMixedNetwork(t).newKeeper(0)
	scanRound(keeper, 2, Token{Name: "former", Hash: HashSecret("former")})
	keeper.MarkUnread(3)
	keeper.MarkUnread(4)
	keeper.CheckRecord(5, &wire.ReservedRecord{FirstTokenRound: 4})
	keeper.RevokeUnconfirmed(nil)
	err := checkSecret(keeper, "former")
	knownbug.ExpectFailure(t, "S33", func(t testing.TB) { require.ErrorIs(t, err, ErrRevoked) })
}
