package tokens

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// scanRound applies a round of term 1 as the follower does.
func scanRound(keeper *Keeper, number round.Number, entries ...Token) {
	added := DecodeEntries(Table(entries).EncodeEntries()).BoundCreations(ChainTime{counter: 1, number: number})
	keeper.AddRound(number, added)
	keeper.RevokeSuperseded(added)
}

func checkSecret(keeper *Keeper, secret string) error {
	keeper.ApplyNameRevocations()
	_, err := keeper.FindToken(Credential{Secret: secret})
	return err
}

func TestTokenOfAnEarlierReleaseIsAsOldAsItsRound(t *testing.T) {
	// Round 0 means that only a disk has the token.
	for number, expected := range map[round.Number]error{0: ErrRevoked, 4: ErrRevoked, 6: nil} {
		keeper, token := newMixedNetwork(t).newKeeper(0), Token{Name: "rollup", Hash: HashSecret("undated")}
		keeper.MergeUnwritten(Table{token})
		scanRound(keeper, 5, Token{Name: "rollup", Hash: HashSecret("revoked"), IsRevoked: true, changedAt: ChainTime{counter: 1, number: 5}})
		if number > 0 {
			scanRound(keeper, number, token)
			scanRound(keeper, 7, token)
		}
		require.ErrorIs(t, checkSecret(keeper, "undated"), expected)
	}
}

func TestRevocationOfAnEarlierReleaseCoversATokenOfAnEarlierScan(t *testing.T) {
	keeper, second := newMixedNetwork(t).newKeeper(0), Token{Name: "rollup", Hash: HashSecret("second"), CreatedAt: time.Unix(2, 0)}
	scanRound(keeper, 1, Token{Name: "rollup", Hash: HashSecret("first"), CreatedAt: time.Unix(1, 0)})
	scanRound(keeper, 2, second)
	second.IsRevoked = true
	scanRound(keeper, 3, second)
	require.ErrorIs(t, checkSecret(keeper, "first"), ErrRevoked)
}

func TestRevocationWithAFutureTimeDoesNotCoverANewToken(t *testing.T) {
	keeper := newMixedNetwork(t).newKeeper(0)
	scanRound(keeper, 1, Token{Name: "rollup", Hash: HashSecret("first"), IsRevoked: true, changedAt: ChainTime{configuration: math.MaxUint64}})
	created, err := keeper.table.listChangedTokens(Change{Name: "rollup", Hash: HashSecret("second")}, ChainTime{counter: 1, number: 2}, time.Unix(1, 0))
	require.NoError(t, err)
	scanRound(keeper, 2, created...)
	require.NoError(t, checkSecret(keeper, "second"))
}

// 81e0f60 confirms a second revocation of the name while round 2 is lost. Round 3 has the same entry as without it.
func TestRevocationOfAnEarlierReleaseCoversALostReplacement(t *testing.T) {
	keeper, first := newMixedNetwork(t).newKeeper(0), Token{Name: "rollup", Hash: HashSecret("first"), CreatedAt: time.Unix(1, 0), IsRevoked: true}
	scanRound(keeper, 1, first)
	scanRound(keeper, 3, first)
	scanRound(keeper, 2, Token{Name: "rollup", Hash: HashSecret("second"), CreatedAt: time.Unix(2, 0)})
	err := checkSecret(keeper, "second")
	knownbug.ExpectFailure(t, "S29", func(t testing.TB) { require.ErrorIs(t, err, ErrRevoked) })
}
