package identity

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryPublicKeyAndFewNodeIDsAreValidPublicKeys(t *testing.T) {
	const keyCount = 800
	validIDCount := 0
	for index := range uint64(keyCount) {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), index))
		require.True(t, NodeID(GetPublicKey(key)).IsValidPublicKey())
		if GetNodeID(key).IsValidPublicKey() {
			validIDCount++
		}
	}
	require.InDelta(t, keyCount/16, validIDCount, 20)
}
