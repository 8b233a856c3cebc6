package discovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
)

func TestPublisherThatAwaitsTheNewKeyDiffersFromAMember(t *testing.T) {
	c := newCluster(t, 6, 2)
	publisher, observer := c.nodes[3], c.nodes[5]
	publisher.config.IsPublisher, publisher.config.PublisherPrivateKey = true, c.PublisherKey
	startNodes(c.nodes...)
	c.waitForConvergence()
	c.publishUpdate(network.Change{PublisherKey: identity.GetPublicKey(newKey(1)), HasBase: true})
	c.waitForConfiguration(1)
	publisher.restart()
	c.runFor(time.Minute)
	record := observer.context.Directory.GetRecord(publisher.config.NodeID)
	require.False(t, record.IsPublisher)
	require.True(t, record.HasRevokedKey)
	c.runFor(time.Minute)
	require.Equal(t, record.Sequence, observer.context.Directory.GetRecord(publisher.config.NodeID).Sequence)
}
