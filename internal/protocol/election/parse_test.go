package election

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func FuzzVerifyClaim(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	config := &core.Config{Parameters: round.Parameters{PublisherKey: identity.GetPublicKey(key)}, PublisherPrivateKey: key}
	signed := signClaim(config, round.Term{Counter: 5, Nonce: 6})
	f.Add(signed[:])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if verified, err := verifyClaim(config.Parameters, encoded); err == nil {
			require.Equal(t, signed, verified)
		}
	})
}

func FuzzReadVote(f *testing.F) {
	seed, err := json.Marshal(vote{}.addGrant(claim{1}, []byte{2}))
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		states := storetest.NewMemory()
		require.NoError(t, states.WriteState(voteKey, encoded))
		stored, _, err := readVote(states)
		require.NoError(t, err)
		stored.findCommittee(stored.getClaim().getTerm().Committee)
		require.Equal(t, claim{3}, stored.addGrant(claim{3}, nil).getClaim())
	})
}
