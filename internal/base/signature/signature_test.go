package signature

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachedSignatureValidatesNoOtherInput(t *testing.T) {
	EnableCache()
	const keyEnd, signatureEnd = ed25519.PublicKeySize, ed25519.PublicKeySize + ed25519.SignatureSize
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("message")
	valid := slices.Concat([]byte(key[ed25519.SeedSize:]), ed25519.Sign(key, message), message)
	verifyInput := func(input []byte, messageOffset int) bool {
		return Verify(input[:keyEnd], input[messageOffset:], input[keyEnd:messageOffset])
	}
	for range 2 {
		require.True(t, verifyInput(valid, signatureEnd))
		require.False(t, verifyInput(valid, signatureEnd+1))
		for index := range valid {
			changed := slices.Clone(valid)
			changed[index] ^= 1
			require.False(t, verifyInput(changed, signatureEnd), "byte %d", index)
		}
	}
}
