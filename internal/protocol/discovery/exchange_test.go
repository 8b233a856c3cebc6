package discovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func (c *cluster) resetCounters() {
	for _, n := range c.nodes {
		n.receivedBytes, n.recordsReceived, n.dialCount = 0, 0, 0
	}
}

func (c *cluster) getMeanReceivedBytes() float64 {
	total := 0
	for _, n := range c.nodes {
		total += n.receivedBytes
	}
	return float64(total) / float64(len(c.nodes))
}

func TestColdStartConvergesAndIdlesCheaply(t *testing.T) {
	c := startCluster(t, 80, 8)
	c.resetCounters()
	c.runFor(time.Minute)
	for _, n := range c.nodes {
		require.Empty(t, n.banned)
		require.Zero(t, n.recordsReceived)
		require.Less(t, n.receivedBytes/60, 500, "idle bytes per second")
		require.EqualValues(t, 1, n.service.GetStatus().RecordSequence)
	}
}

func TestJoinThroughTheOnlyLiveBootstrapNode(t *testing.T) {
	c := newCluster(t, 34, 32)
	startNodes(c.nodes[31:]...)
	c.waitForConvergence()
}

func TestGroupsThatStartedSeparatelyMerge(t *testing.T) {
	c := newCluster(t, 8, 2)
	startNodes(c.nodes[0], c.nodes[2], c.nodes[3])
	c.runFor(20 * time.Second)
	first := []*testNode{c.nodes[0], c.nodes[2], c.nodes[3]}
	for _, n := range first {
		n.stop()
	}
	startNodes(c.nodes[1], c.nodes[4], c.nodes[5])
	c.runFor(20 * time.Second)
	startNodes(first...)
	c.waitForConvergence()
}

func TestWholeNetworkRestartsWithoutBootstrapNodes(t *testing.T) {
	c := startCluster(t, 20, 4)
	for _, n := range c.nodes {
		n.stop()
	}
	c.resetCounters()
	startNodes(c.nodes[4:]...)
	c.waitForConvergence()
	for _, n := range c.nodes[4:] {
		require.Zero(t, n.recordsReceived, "a restart fetched stored records again")
		require.EqualValues(t, 1, n.service.GetStatus().RecordSequence)
	}
}

func TestAddressChangeTransfersOneRecord(t *testing.T) {
	c := startCluster(t, 30, 2)
	observer, unchanged, moved := c.nodes[5], c.nodes[6], c.nodes[7]
	before := observer.context.Directory.GetRecord(unchanged.config.NodeID)
	c.resetCounters()
	moved.address = formatAddress(999)
	moved.restart()
	c.waitForConvergence()
	require.Same(t, before, observer.context.Directory.GetRecord(unchanged.config.NodeID))
	for _, n := range c.nodes {
		require.LessOrEqual(t, n.recordsReceived, 1)
	}
}

func TestRegistryChangesSpreadAsDifferences(t *testing.T) {
	c := startCluster(t, 12, 2)
	changed := c.nodes[9]
	differenceCount := 0
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if page, isPage := message.(*wire.RegistryPage); isPage && page.IsDifference {
			require.Len(t, page.Data, membership.RegistryHeadBytes+40)
			differenceCount++
		}
		return message
	}
	c.signRegistry(changed, -1)
	c.publishRegistry()
	c.waitForConvergence()
	c.runFor(5 * time.Second)
	require.False(t, changed.service.GetStatus().IsInRegistry)
	require.Nil(t, c.nodes[4].context.Directory.GetRecord(changed.config.NodeID))

	c.signRegistry(changed, 20)
	c.publishRegistry()
	c.waitForConvergence()
	require.Equal(t, 20, c.nodes[4].context.Directory.GetRecord(changed.config.NodeID).Columns.Len())
	require.Positive(t, differenceCount)
}

func TestNonMemberSignsNothingUntilItIsRegistered(t *testing.T) {
	c := newCluster(t, 5, 2)
	outsider := c.nodes[4]
	c.signRegistry(outsider, -1)
	c.nodes[0].storeRegistry(c.Registry)
	c.nodes[1].storeRegistry(c.Registry)
	startNodes(c.nodes...)
	c.runFor(20 * time.Second)
	status := outsider.service.GetStatus()
	require.False(t, status.IsInRegistry)
	require.Zero(t, status.RecordSequence)
	require.Equal(t, 4, status.RecordCount)

	c.signRegistry(outsider, 8)
	c.publishRegistry()
	c.waitForConvergence()
}

func TestOnlyProofCausesABan(t *testing.T) {
	flipLastBit := func(encoded []byte) []byte {
		return append(slices.Clone(encoded[:len(encoded)-1]), encoded[len(encoded)-1]^1)
	}
	for name, testCase := range map[string]struct {
		isBanExpected bool
		filterMessage func(wire.Message) wire.Message
	}{
		"forged record": {true, func(message wire.Message) wire.Message {
			if page, ok := message.(*wire.RecordsPage); ok && len(page.Records) > 0 {
				page.Records[0] = flipLastBit(page.Records[0])
			}
			return message
		}},
		"forged registry": {true, func(message wire.Message) wire.Message {
			if page, ok := message.(*wire.RegistryPage); ok {
				page.Data = flipLastBit(page.Data)
			}
			return message
		}},
		"forged registry head": {true, func(message wire.Message) wire.Message {
			if summary, ok := message.(*wire.DirectorySummary); ok {
				summary.RegistryHead = flipLastBit(summary.RegistryHead)
			}
			return message
		}},
		"empty answers": {false, func(message wire.Message) wire.Message {
			if page, ok := message.(*wire.RecordsPage); ok {
				page.Records = nil
			}
			return message
		}},
		"no answers": {false, func(message wire.Message) wire.Message {
			if _, ok := message.(*wire.DirectorySummary); !ok {
				return nil
			}
			return message
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 8, 2)
			faulty, honest, joiner := c.nodes[0], c.nodes[1], c.nodes[7]
			startNodes(c.nodes[:7]...)
			c.waitForConvergence()
			c.runFor(5 * time.Second)
			honest.stop()
			c.filterMessage = func(sender *testNode, message wire.Message) wire.Message {
				if sender == faulty {
					return testCase.filterMessage(message)
				}
				return message
			}
			startNodes(joiner)
			c.runFor(10 * time.Second)
			require.Equal(t, testCase.isBanExpected, slices.Contains(joiner.banned, faulty.config.NodeID))

			startNodes(honest)
			c.waitUntil("the joiner's directory", func() bool { return joiner.service.GetStatus().RecordCount == 8 })
			require.LessOrEqual(t, len(joiner.banned), 1)
		})
	}
}

func TestRequestFloodQueuesOneAnswer(t *testing.T) {
	c := startCluster(t, 3, 1)
	answerCount := 0
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if _, ok := message.(*wire.BucketsReply); ok {
			answerCount++
		}
		return message
	}
	for range 10_000 {
		c.nodes[0].step(core.MessageReceived{Peer: c.nodes[1].config.NodeID, Message: &wire.BucketsRequest{RequestId: 1}})
	}
	c.runFor(time.Minute)
	require.Less(t, answerCount, 50)
}

func listBuckets() (buckets []byte) {
	for bucket := range wire.BucketCount {
		buckets = append(buckets, byte(bucket))
	}
	return buckets
}

func TestRecordsAnswerHonorsTheRequestedLimit(t *testing.T) {
	c := startCluster(t, 10, 1)
	c.runFor(time.Minute)
	const requestID, maxAnswerBytes = 77, 500
	var pages []*wire.RecordsPage
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if page, ok := message.(*wire.RecordsPage); ok && page.RequestId == requestID {
			pages = append(pages, page)
		}
		return message
	}
	request := &wire.RecordsRequest{RequestId: requestID, MaxAnswerBytes: maxAnswerBytes, Buckets: listBuckets()}
	c.nodes[0].step(core.MessageReceived{Peer: c.nodes[1].config.NodeID, Message: request})
	c.runFor(time.Second)
	require.Len(t, pages, 1)
	require.Len(t, pages[0].Records, maxAnswerBytes/len(pages[0].Records[0]))
	require.NotEmpty(t, pages[0].RemainingBuckets)
}

func TestOnlyAnswersToMembersMakeANodeBusy(t *testing.T) {
	for _, isMember := range []bool{true, false} {
		c := newPreloadedCluster(t, 1000)
		source, first, second := c.nodes[0], c.nodes[3], c.nodes[4]
		if !isMember {
			c.signRegistry(first, -1)
			source.storeRegistry(c.Registry)
		}
		source.config.UplinkBitsPerSecond = 1_000_000
		var answers []wire.Message
		c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
			answers = append(answers, message)
			return nil
		}
		startNodes(source)
		source.step(core.PeerConnected{Peer: first.config.NodeID})
		source.step(core.PeerConnected{Peer: second.config.NodeID})
		source.step(core.MessageReceived{Peer: first.config.NodeID, Message: &wire.RecordsRequest{Buckets: listBuckets()}})

		answers = nil
		source.step(core.MessageReceived{Peer: second.config.NodeID, Message: &wire.BucketsRequest{MayDecline: true}})
		if !isMember {
			require.Empty(t, answers, "the reply must wait in the upload scheduler")
			continue
		}
		require.Len(t, answers, 1)
		require.True(t, answers[0].(*wire.BucketsReply).IsDeclined)

		source.step(core.MessageReceived{Peer: second.config.NodeID, Message: &wire.RecordsRequest{RequestId: 7, Buckets: listBuckets(), MayShorten: true}})
		c.runFor(time.Second)
		index := slices.IndexFunc(answers, func(message wire.Message) bool {
			page, isPage := message.(*wire.RecordsPage)
			return isPage && page.RequestId == 7
		})
		page := answers[index].(*wire.RecordsPage)
		require.True(t, page.IsLast)
		require.NotEmpty(t, page.Records)
		require.Less(t, wire.GetFrameBytes(page), 4<<10)
	}
}

// Clients and members of the first release do not set MayShorten.
func TestBusyNodeAnswersInFullUnlessItMayShorten(t *testing.T) {
	const memberCount = 1000
	c := newPreloadedCluster(t, memberCount)
	source, first, second := c.nodes[0], c.nodes[3], c.nodes[4]
	source.config.UplinkBitsPerSecond = 1_000_000
	recordCount := 0
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if page, isPage := message.(*wire.RecordsPage); isPage && page.RequestId == 7 {
			recordCount += len(page.Records)
		}
		return nil
	}
	startNodes(source)
	source.step(core.PeerConnected{Peer: first.config.NodeID})
	source.step(core.PeerConnected{Peer: second.config.NodeID})
	source.step(core.MessageReceived{Peer: first.config.NodeID, Message: &wire.RecordsRequest{Buckets: listBuckets()}})
	source.step(core.MessageReceived{Peer: second.config.NodeID, Message: &wire.RecordsRequest{RequestId: 7, Buckets: listBuckets()}})
	c.runFor(10 * time.Second)
	require.Equal(t, memberCount, recordCount)
}

func TestJoinEndsAlthoughEverySourceDeclinesWhenItMay(t *testing.T) {
	const memberCount = 300
	c := newPreloadedCluster(t, memberCount)
	declineCount := 0
	c.filterMessage = func(sender *testNode, message wire.Message) wire.Message {
		request, isRequest := message.(*wire.BucketsRequest)
		if !isRequest || !request.MayDecline {
			return message
		}
		declineCount++
		for _, peer := range sender.peers {
			reply := core.MessageReceived{Peer: peer.config.NodeID, Message: &wire.BucketsReply{RequestId: request.RequestId, IsDeclined: true}}
			sender.scheduleWhileUp(2*oneWayDelay, func() { sender.step(reply) })
		}
		return nil
	}
	startNodes(c.nodes[:4]...)
	duration := c.waitUntil("the whole directory", func() bool { return c.nodes[3].service.GetStatus().RecordCount == memberCount })
	require.NotZero(t, declineCount)
	require.Less(t, duration, 10*time.Second)
}

func TestJoinerReplacesASilentSourceWithALiveOne(t *testing.T) {
	const memberCount = 300
	c := newPreloadedCluster(t, memberCount)
	startNodes(c.nodes[:3]...)
	c.runFor(time.Minute)
	joiner := c.nodes[3]
	var silent *testNode
	joiner.checkStep = func(actions []core.Action) {
		for _, action := range actions {
			send, _ := action.(core.Send)
			if _, isRequest := send.Message.(*wire.RecordsRequest); isRequest && silent == nil {
				silent = c.byID[send.Peer]
			}
		}
	}
	c.filterMessage = func(sender *testNode, message wire.Message) wire.Message {
		if sender == silent {
			return nil
		}
		return message
	}
	startNodes(joiner)
	c.waitUntil("the first request for records", func() bool { return silent != nil })
	duration := c.waitUntil("the whole directory", func() bool { return joiner.service.GetStatus().RecordCount == memberCount })
	require.Less(t, duration, 12*time.Second, "virtual time")
}

func TestJoinerWhosePeersAreAllSilentDialsOthers(t *testing.T) {
	c := newCluster(t, 33, 32)
	joiner := c.nodes[32]
	startNodes(c.nodes[0], joiner)
	c.waitUntil("the first connection", func() bool { return joiner.receivedBytes > 0 })
	c.filterMessage = func(sender *testNode, message wire.Message) wire.Message {
		if sender == c.nodes[0] {
			return nil
		}
		return message
	}
	c.runFor(6 * time.Second)
	joiner.dialCount = 0
	c.runFor(4 * time.Second)
	require.Greater(t, joiner.dialCount, 12)
}

func TestIsolatedJoinerNoticesTheEndOfALongOutage(t *testing.T) {
	for _, outage := range []time.Duration{60 * time.Second, 75 * time.Second, 90 * time.Second} {
		c := newCluster(t, 17, 16)
		joiner := c.nodes[16]
		startNodes(joiner)
		c.runFor(outage)
		startNodes(c.nodes[:16]...)
		duration := c.waitUntil("a connection", func() bool { return len(joiner.peers) > 0 })
		require.Less(t, duration, 3*time.Second, "virtual time")
	}
}

func TestColdStartOnSlowLinksAvoidsBusySources(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	c := newCluster(t, 250, 4)
	for _, n := range c.nodes {
		n.config.UplinkBitsPerSecond = 200_000
		n.storeRegistry(c.Registry)
	}
	startNodes(c.nodes...)
	require.Less(t, c.waitForConvergence(), 30*time.Second, "virtual time")
}

func TestNoDirectoryTrafficRightAfterARelease(t *testing.T) {
	c := startCluster(t, 10, 2)
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if summary, ok := message.(*wire.DirectorySummary); ok && summary.ExpectsReply {
			require.GreaterOrEqual(t, c.now-c.nodes[0].context.NewestRoundSeenAt, time.Second)
		}
		return message
	}
	for range 10 {
		c.releaseRound()
	}
}

// newPreloadedCluster returns stopped nodes, of which the first 3 have every record.
func newPreloadedCluster(t testing.TB, memberCount int) *cluster {
	c := newCluster(t, memberCount, 3)
	c.preloadDirectory(c.nodes[:3]...)
	return c
}

func (c *cluster) preloadDirectory(nodes ...*testNode) {
	records, err := c.SignRecords()
	require.NoError(c.t, err)
	for _, n := range nodes {
		require.NoError(c.t, n.store.WriteState("directory", membership.EncodeSnapshot(c.File.NetworkID, records)))
	}
}

// joinLargeNetwork starts an empty node beside three that have memberCount records.
func joinLargeNetwork(t testing.TB, memberCount int) (*testNode, time.Duration) {
	c := newPreloadedCluster(t, memberCount)
	startNodes(c.nodes[:4]...)
	joiner := c.nodes[3]
	return joiner, c.waitUntil("the whole directory", func() bool { return joiner.service.GetStatus().RecordCount == memberCount })
}

func TestJoinDownloadsEachRecordOnce(t *testing.T) {
	joiner, _ := joinLargeNetwork(t, 6000)
	require.LessOrEqual(t, joiner.recordsReceived, 6000)
}

func BenchmarkJoin(b *testing.B) {
	for _, memberCount := range []int{6000, 24_000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			for b.Loop() {
				joiner, duration := joinLargeNetwork(b, memberCount)
				b.ReportMetric(duration.Seconds(), "virtual-s")
				b.ReportMetric(float64(joiner.receivedBytes), "received-B")
			}
		})
	}
}

func BenchmarkColdStart(b *testing.B) {
	for _, memberCount := range []int{100, 1000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			for b.Loop() {
				c := newCluster(b, memberCount, 32)
				startNodes(c.nodes...)
				b.ReportMetric(c.waitForConvergence().Seconds(), "start-virtual-s")
				b.ReportMetric(c.getMeanReceivedBytes(), "start-B/node")
				c.runFor(10 * time.Second)
				c.resetCounters()
				c.runFor(time.Minute)
				b.ReportMetric(c.getMeanReceivedBytes()/60, "idle-B/s/node")
				c.resetCounters()
				require.NoError(b, c.nodes[50].offerCustody(16))
				b.ReportMetric(c.waitForConvergence().Seconds(), "change-virtual-s")
				b.ReportMetric(c.getMeanReceivedBytes(), "change-B/node")
			}
		})
	}
}

// FuzzHandleMessage sends any frame from a member to a node that is waiting for
// that member's answer. The directory must keep only authentic records.
func FuzzHandleMessage(f *testing.F) {
	c := startCluster(f, 3, 1)
	receiver, sender := c.nodes[0], c.nodes[1]
	record := receiver.context.Directory.GetRecord(sender.config.NodeID).Encode()
	for _, message := range []wire.Message{
		&wire.DirectorySummary{RegistryHead: c.Registry.GetHead().Encode(), Digest: 1, IsFirst: true, SenderRecord: record, ReceiverRecord: record},
		&wire.RegistryRequest{BaseHead: c.Registry.GetHead().Encode()},
		&wire.RegistryPage{Data: c.Registry.EncodeUpdate(nil), IsLast: true},
		&wire.RecordsRequest{Buckets: []byte{1, 1, 2}, KnownFingerprints: []uint64{3}},
		&wire.RecordsPage{Records: [][]byte{record}, IsLast: true, RemainingBuckets: []byte{1}},
	} {
		f.Add(encodeMessage(f, message))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		message, err := wire.Decode(frame)
		if err != nil {
			return
		}
		c.t = t
		c.filterMessage = func(from *testNode, sent wire.Message) wire.Message {
			page, isPage := message.(*wire.RecordsPage)
			if answer, ok := sent.(*wire.RecordsPage); ok && isPage && from == sender {
				page.RequestId = answer.RequestId
				return page
			}
			return sent
		}
		receiver.stop()
		receiver.store = storetest.NewMemory()
		receiver.storeRegistry(c.Registry)
		startNodes(receiver)
		receiver.connect(sender)
		receiver.step(core.MessageReceived{Peer: sender.config.NodeID, Message: message})
		c.runFor(2 * time.Second)
		for _, record := range receiver.context.Directory.ListRecords() {
			require.NoError(t, record.Verify(c.File.Parameters))
		}
	})
}

func TestNodesThatConnectedBeforeTheFirstRegistrySignRecords(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.nodes[0].store = storetest.NewMemory()
	startNodes(c.nodes[:2]...)
	c.runFor(10 * time.Second)
	c.nodes[1].stop()
	c.nodes[1].storeRegistry(c.Registry)
	startNodes(c.nodes[1])
	c.waitForConvergence()
}

func TestSimultaneousJoinersSpreadTheirDialsToBootstrapNodes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const memberCount, bootstrapCount = 200, 2
	c := newCluster(t, memberCount, bootstrapCount)
	dialCounts := map[time.Duration]int{}
	for _, n := range c.nodes {
		n.storeRegistry(c.Registry)
		n.checkStep = func(actions []core.Action) {
			for _, action := range actions {
				if dial, isDial := action.(core.Dial); isDial && dial.Peer == c.nodes[0].config.NodeID {
					dialCounts[c.now.Truncate(time.Second)]++
				}
			}
		}
	}
	startNodes(c.nodes...)
	c.waitForConvergence()
	for second, dialCount := range dialCounts {
		require.Less(t, dialCount, memberCount/4, "at %v", second)
	}
}

func TestBootstrapNodeDoesNotGetTheListsOfAllItsJoiners(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	c := newCluster(t, 300, 1)
	bootstrap, listedCount := c.nodes[0], 0
	for _, n := range c.nodes {
		n.storeRegistry(c.Registry)
		n.checkStep = func(actions []core.Action) {
			for _, action := range actions {
				send, _ := action.(core.Send)
				if summary, ok := send.Message.(*wire.DirectorySummary); ok && send.Peer == bootstrap.config.NodeID {
					listedCount += len(summary.ChangedFingerprints)
				}
			}
		}
	}
	startNodes(c.nodes...)
	c.waitForConvergence()
	require.Less(t, listedCount, 30*len(c.nodes))
}
