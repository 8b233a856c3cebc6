package discovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// After a partition, a peer may have no exchanging link to any node with the record.
func TestRecordThatCloselyFollowsAnotherNeedsNoPull(t *testing.T) {
	c := startCluster(t, 2, 1)
	c.runFor(10 * time.Second)
	receiver, sender := c.nodes[0], c.nodes[1]
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if page, isPage := message.(*wire.RecordsPage); isPage {
			page.Records = nil
		}
		return message
	}
	for _, addressIndex := range []int{50, 51} {
		sender.step(core.AddressesChanged{Addresses: []string{formatAddress(addressIndex)}})
		c.runFor(200 * time.Millisecond)
	}
	c.runFor(2 * time.Second)
	require.Equal(t, []string{formatAddress(51)}, receiver.context.Directory.GetRecord(sender.config.NodeID).Addresses)
}

// Each side has replaced its neighbors on the other, and the record's owner has no connection across.
func TestChangedRecordCrossesAHealedPartition(t *testing.T) {
	c := startCluster(t, 24, 3)
	c.runFor(10 * time.Second)
	c.cutOff = c.nodes[12:]
	for _, near := range c.nodes[:12] {
		for _, far := range c.cutOff {
			if slices.Contains(near.peers, far) {
				near.disconnect(far)
			}
		}
	}
	c.runFor(30 * time.Second)
	c.cutOff = nil
	owner, addresses := c.nodes[23], []string{c.nodes[23].address, formatAddress(50)}
	owner.step(core.AddressesChanged{Addresses: addresses})
	c.runFor(time.Minute)
	for _, n := range c.nodes {
		require.ElementsMatch(t, addresses, n.context.Directory.GetRecord(owner.config.NodeID).Addresses)
	}
}
