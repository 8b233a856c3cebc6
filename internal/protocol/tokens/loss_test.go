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

// readAfterLostTable returns a reader of rounds 1, 2 and 5, of which round 2 holds returning. The author of round 5 has
// read neither round 2 nor 3, and has written the token "valid" and created in round 4, which is lost.
func readAfterLostTable(t *testing.T, returning, created Table) *Keeper {
	author, reader, valid := newMixedNetwork(t).newKeeper(0), newMixedNetwork(t).newKeeper(0), Token{Name: "valid", Hash: HashSecret("valid")}
	author.MarkUnread(3)
	scanRound(author, 4, append(created, valid)...)
	scanRound(reader, 1, valid)
	scanRound(reader, 2, returning...)
	reader.MarkUnread(4)
	reader.CheckRecord(5, &wire.ReservedRecord{FirstTokenRound: 4, RevokedCount: uint32(author.CountRevoked(4)), TokenCount: uint32(author.CountTokens())})
	reader.RevokeUnconfirmed(nil)
	return reader
}

// Round 3 has revoked the returning token, and stays lost.
func TestRecordFromAfterTwoLossesConfirmsNoReturningToken(t *testing.T) {
	returning := Table{{Name: "former", Hash: HashSecret("former")}}
	require.ErrorIs(t, checkSecret(readAfterLostTable(t, returning, nil), "former"), ErrRevoked)
	err := checkSecret(readAfterLostTable(t, returning, Table{{Name: "new", Hash: HashSecret("new")}}), "former")
	knownbug.ExpectFailure(t, "S33", func(t testing.TB) { require.ErrorIs(t, err, ErrRevoked) })
}

// The same losses, but the record has no TokenCount, like one that 2a4cf5b wrote.
func TestRecordWithoutATokenCountFromAfterTwoLossesConfirmsNoReturningToken(t *testing.T) {
	keeper := newMixedNetwork(t).newKeeper(0)
	scanRound(keeper, 2, Token{Name: "former", Hash: HashSecret("former")})
	keeper.MarkUnread(3)
	keeper.MarkUnread(4)
	keeper.CheckRecord(5, &wire.ReservedRecord{FirstTokenRound: 4})
	keeper.RevokeUnconfirmed(nil)
	err := checkSecret(keeper, "former")
	knownbug.ExpectFailure(t, "S33", func(t testing.TB) { require.ErrorIs(t, err, ErrRevoked) })
}

func TestLostCreationRevokesNoOtherToken(t *testing.T) {
	for _, created := range []Table{nil, {{Name: "new", Hash: HashSecret("new")}}} {
		require.NoError(t, checkSecret(readAfterLostTable(t, nil, created), "valid"))
	}
}
