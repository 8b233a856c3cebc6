package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	networkfile "github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

func TestRestoredTokenStaysRevokedIfItsPublisherHasKeptTheEarlierKey(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.storeTokenOfFormatVersion3(3, true)
		h.revokeKey()
		h.config.EncryptedKeptKey = networkfile.EncryptKeptKey(testKey, h.config.PublisherPrivateKey)
		h.startWithRecords(signRecord(t, 1, testKey), signRecord(t, 3, nil))
		time.Sleep(2 * interval)
		require.NoError(t, h.checkToken("own"))
		h.injectEvent(tokens.OperatorTokenReplaced{Credential: newOperatorCredential("standby")})
		time.Sleep(2 * interval)
		require.ErrorIs(t, h.checkToken("standby"), tokens.ErrRevoked)
	})
}
