package checkpoint_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestRecoveriesChangeTheirIDOnlyForNewContents(t *testing.T) {
	voters := []checkpoint.Recovery{{Prefix: 1, Nonce: 2}, {Prefix: 3, Nonce: 4}}
	both := checkpoint.Recoveries{}.Advance(voters)
	require.Equal(t, both, both.Advance(voters))
	one := both.Advance(voters[:1])
	none := one.Advance(nil)
	require.True(t, one.Follows(both))
	require.Equal(t, one.GetID(), none.GetID())
	require.Equal(t, none, none.Advance(nil))
	require.False(t, none.Follows(both))
	require.False(t, both.Follows(one))

	merged := one.Advance(voters[:1], both.GetID(), round.Hash{}, round.Hash{9})
	require.Equal(t, []round.Hash{one.GetID(), both.GetID(), {9}}, merged.Parents)
	for _, section := range []checkpoint.Recoveries{{}, both, none, merged} {
		decoded, err := checkpoint.DecodeSections(checkpoint.Sections{Recoveries: section}.EncodeSections())
		require.NoError(t, err)
		require.Equal(t, section, decoded.Recoveries)
	}
}
