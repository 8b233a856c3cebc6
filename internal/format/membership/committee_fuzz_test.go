package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

func FuzzDecodeCommittee(f *testing.F) {
	var signed [][]byte
	for _, seats := range [][]identity.NodeID{nil, {{2}}} {
		registry, err := SignSeatedRegistry(authorityKey, parameters.NetworkID, 1, []Member{{NodeID: identity.NodeID{1}}, {NodeID: identity.NodeID{2}}}, seats, nil)
		require.NoError(f, err)
		signed = append(signed, registry.GetCommittee().Encode())
		f.Add(registry.GetCommittee().Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		committee, err := DecodeCommittee(encoded)
		if err != nil {
			return
		}
		require.Equal(t, encoded, committee.Encode())
		if committee.Verify(parameters.NetworkID, identity.GetPublicKey(authorityKey)) == nil {
			require.Contains(t, signed, encoded)
		}
	})
}
