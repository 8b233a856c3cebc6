package discovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func (n *testNode) setUplink(bitsPerSecond int64) {
	n.context.Link.SetMeasuredRates(core.LinkRates{Uplink: bitsPerSecond})
	n.context.Link.UpdateAdvertisement()
	n.step(core.CapacityChanged{})
}

// changeAllUplinks changes each node's uplink once in a minute, and returns how
// long the last change took to reach every directory.
func (c *cluster) changeAllUplinks() time.Duration {
	c.resetCounters()
	for _, n := range c.nodes {
		c.schedule(time.Duration(c.random.Int64N(int64(time.Minute))), func() { n.setUplink(linkRate / 2) })
	}
	c.runFor(time.Minute)
	return c.waitForConvergence()
}

func TestChangedLinkRatesCostLittleMoreThanTheirRecords(t *testing.T) {
	const nodeCount = 120
	c := startCluster(t, nodeCount, 4)
	c.changeAllUplinks()
	record := c.nodes[0].context.Directory.GetRecord(c.nodes[1].config.NodeID)
	require.EqualValues(t, linkRate/2, record.UplinkBitsPerSecond)
	require.EqualValues(t, linkRate, record.DownlinkBitsPerSecond)
	require.Less(t, c.getMeanReceivedBytes(), float64(3*nodeCount*len(record.Encode())))
	for _, n := range c.nodes {
		require.Less(t, n.recordsReceived, nodeCount)
	}
}

func BenchmarkChangeAllUplinks(b *testing.B) {
	for _, memberCount := range []int{256, 1000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			for b.Loop() {
				c := newCluster(b, memberCount, 32)
				records, err := c.SignRecords()
				require.NoError(b, err)
				for _, n := range c.nodes {
					n.storeRegistry(c.Registry)
					require.NoError(b, n.store.WriteState("directory", membership.EncodeSnapshot(c.File.NetworkID, records)))
				}
				startNodes(c.nodes...)
				c.runFor(20 * time.Second)
				stepCount, publicationCount := 0, 0
				for _, n := range c.nodes {
					directory := n.context.Directory
					n.checkStep = func([]core.Action) {
						stepCount++
						if directory != n.context.Directory {
							directory = n.context.Directory
							publicationCount++
						}
					}
				}
				b.ReportMetric(c.changeAllUplinks().Seconds(), "last-change-virtual-s")
				b.ReportMetric(c.getMeanReceivedBytes(), "B/node")
				b.ReportMetric(float64(stepCount/memberCount), "steps/node")
				b.ReportMetric(float64(publicationCount/memberCount), "directories/node")
			}
		})
	}
}

func TestRecordWithASlowUplinkIsPacedToThePeers(t *testing.T) {
	c := startCluster(t, 40, 1)
	slow, pushCount := c.nodes[1], 0
	for _, other := range c.nodes[2:] {
		slow.connect(other)
	}
	c.runFor(time.Second)
	c.filterMessage = func(sender *testNode, message wire.Message) wire.Message {
		if summary, isSummary := message.(*wire.DirectorySummary); isSummary && sender == slow && len(summary.SenderRecord) > 0 {
			pushCount++
		}
		return message
	}
	slow.setUplink(5e5)
	c.runFor(2 * time.Second)
	require.Less(t, pushCount, len(slow.peers)/2)
	c.runFor(15 * time.Second)
	require.Equal(t, len(slow.peers), pushCount)
}
