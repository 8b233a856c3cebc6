package discovery_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
)

func TestPublisherKeepsOnlyTheDirectPredecessorOfItsNewKey(t *testing.T) {
	for _, rotationCount := range []byte{1, 2} {
		c := newCluster(t, 6, 2)
		publisher, key := c.nodes[3], newKey(rotationCount)
		publisher.config.IsPublisher, publisher.config.PublisherPrivateKey = true, c.PublisherKey
		var expected []ed25519.PrivateKey
		if rotationCount == 1 {
			expected = append(expected, c.PublisherKey)
		}
		startNodes(c.nodes...)
		c.waitForConvergence()
		for index := range rotationCount {
			c.publishUpdate(network.Change{PublisherKey: identity.GetPublicKey(newKey(index + 1)), HasBase: true})
			c.waitForConfiguration(uint64(index + 1))
		}
		publisher.step(discovery.PublisherKeyLoaded{Key: key})
		c.runFor(time.Second)
		for range 2 {
			config := publisher.context.Config
			require.Equal(t, expected, config.Network.ListEarlierKeys(key, config.EncryptedKeptKey))
			publisher.config.PublisherPrivateKey = key
			publisher.restart()
		}
	}
}
