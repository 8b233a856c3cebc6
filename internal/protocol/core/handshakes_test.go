package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func newDirectory(memberCount int, bitsPerSecond int64) *membership.Directory {
	records := make([]*membership.Record, memberCount)
	for index := range records {
		records[index] = &membership.Record{NodeID: identity.NodeID{31: byte(4 * index)}, UplinkBitsPerSecond: bitsPerSecond}
	}
	return membership.NewDirectory(records)
}

func TestDialCapacityFollowsTheSlowerDirection(t *testing.T) {
	for bitsPerSecond, expectedCount := range map[int64]int{1e6: 3, 25e6: 53} {
		directory := newDirectory(64, bitsPerSecond)
		context := NewContext(&Config{UplinkBitsPerSecond: bitsPerSecond, DownlinkBitsPerSecond: 1e9}, InitialState{Directory: directory})
		dialCount := 0
		for ; context.Peers.HasDialCapacity(); dialCount++ {
			context.Peers.Connect(directory.ListRecords()[1+dialCount])
		}
		require.Equal(t, expectedCount, dialCount)
		context.Step(Clock{Now: handshakeBurst / 2}, TimerExpired{})
		require.True(t, context.Peers.HasDialCapacity())
		require.False(t, context.Peers.HasSpareDialCapacity())
	}
}

func TestPeersSpreadTheirRedialsToFitTheTargetsLink(t *testing.T) {
	// countRedials returns how many of 63 peers may dial a member, elapsed after it closed their connections.
	countRedials := func(bitsPerSecond int64, elapsed time.Duration) (count int) {
		directory := newDirectory(64, bitsPerSecond)
		target := directory.ListRecords()[0].NodeID
		for _, record := range directory.ListRecords()[1:] {
			context := NewContext(&Config{NodeID: record.NodeID}, InitialState{Directory: directory})
			context.Step(Clock{}, PeerConnected{Peer: target})
			context.Step(Clock{}, PeerDisconnected{Peer: target})
			context.Step(Clock{Now: elapsed}, TimerExpired{})
			if context.Peers.IsReachable(target) {
				count++
			}
		}
		return count
	}
	require.Equal(t, 5, countRedials(1e6, 2*time.Second))
	require.Equal(t, 63, countRedials(1e6, 14*time.Second))
	require.Equal(t, 63, countRedials(25e6, 1500*time.Millisecond))
}

func TestDialsWaitForTheFirstMeasurement(t *testing.T) {
	directory := newDirectory(64, InitialLinkRate)
	context, records := NewContext(&Config{}, InitialState{Directory: directory}), directory.ListRecords()[1:1+dialWindow]
	for _, record := range records {
		require.True(t, context.Peers.HasDialCapacity())
		context.Peers.Connect(record)
	}
	require.False(t, context.Peers.HasDialCapacity(), "with a full window")
	context.Step(Clock{Now: dialWindowTimeout}, TimerExpired{})
	require.True(t, context.Peers.HasDialCapacity(), "with unanswered dials")
	for _, record := range records {
		context.Step(Clock{Now: dialWindowTimeout}, PeerConnected{Peer: record.NodeID})
	}
	require.False(t, context.Peers.HasDialCapacity(), "with enough peers to measure")
	context.Link.SetMeasuredRates(LinkRates{Uplink: 1e6})
	require.True(t, context.Peers.HasDialCapacity(), "with a measurement")
	context.Link.SetMeasuredRates(LinkRates{})
	context.Step(Clock{Now: measurementTimeout}, TimerExpired{})
	require.True(t, context.Peers.HasDialCapacity(), "after measurementTimeout")
}

func TestUnmeasuredPublisherAtPeakLoadDialsWithoutAWindowAfterTheMeasurementTimeout(t *testing.T) {
	directory := newDirectory(64, InitialLinkRate)
	config := &Config{Parameters: round.Parameters{Interval: time.Second, MaxRows: 64}, IsPublisher: true}
	context, records := NewContext(config, InitialState{Directory: directory}), directory.ListRecords()[1:]
	for _, record := range records[:dialWindow] {
		context.Peers.Connect(record)
	}
	require.False(t, context.Peers.HasDialCapacity())
	context.Step(Clock{Now: measurementTimeout}, TimerExpired{})
	for _, record := range records[dialWindow:] {
		require.True(t, context.Peers.HasDialCapacity())
		context.Peers.Connect(record)
	}
}

func TestInboundHandshakesAndSaturationPostponeDials(t *testing.T) {
	directory := newDirectory(64, 125e3)
	context := NewContext(&Config{UplinkBitsPerSecond: 125e3}, InitialState{Directory: directory})
	for _, record := range directory.ListRecords()[1 : 1+essentialPeerCount] {
		context.Step(Clock{}, PeerConnected{Peer: record.NodeID})
	}
	context.Step(Clock{Now: 4 * time.Second}, TimerExpired{})
	require.False(t, context.Peers.HasDialCapacity(), "while the inbound handshakes use the uplink")
	context.Step(Clock{Now: time.Minute}, TimerExpired{})
	require.True(t, context.Peers.HasDialCapacity())
	var sample LinkSampled
	sample.IsSaturated = true
	context.Step(Clock{Now: time.Minute}, sample)
	require.False(t, context.Peers.HasDialCapacity(), "with a saturated uplink")
	context.Step(Clock{Now: time.Minute + saturationBackoff}, TimerExpired{})
	require.True(t, context.Peers.HasDialCapacity())
}

func TestFailedDialDelaysTheNextOnlyOnASlowUplink(t *testing.T) {
	for uplink, hasCapacity := range map[int64]bool{300e3: false, 3e6: true} {
		directory := newDirectory(2, uplink)
		context := NewContext(&Config{UplinkBitsPerSecond: uplink}, InitialState{Directory: directory})
		context.Peers.Connect(directory.ListRecords()[1])
		context.Step(Clock{Now: 5 * time.Second}, DialFailed{Peer: directory.ListRecords()[1].NodeID})
		require.Equal(t, hasCapacity, context.Peers.HasDialCapacity())
	}
}

// finishDials connects to records, whose dials all take duration.
func finishDials(context *Context, duration time.Duration, records ...*membership.Record) {
	for _, record := range records {
		context.Peers.Connect(record)
	}
	endAt := context.Now + duration
	for _, record := range records {
		context.Step(Clock{Now: endAt}, PeerConnected{Peer: record.NodeID})
	}
}

func TestUnmeasuredMemberLimitsItsPendingSpareDials(t *testing.T) {
	countDials := func(history custody.History, dialDuration time.Duration) (count int) {
		directory := newDirectory(64, InitialLinkRate)
		config := &Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
		context, records := NewContext(config, InitialState{Directory: directory, Custody: history}), directory.ListRecords()
		finishDials(context, dialDuration, records[1])
		for ; context.Peers.HasSpareDialCapacity(); count++ {
			context.Peers.Connect(records[2+count])
		}
		return count
	}
	member := custody.NewHistory(custody.MinGroupCount)
	require.Equal(t, dialWindow, countDials(member, NormalDialDuration))
	require.Equal(t, dialWindow/2, countDials(member, 2*NormalDialDuration))
	require.Greater(t, countDials(nil, NormalDialDuration), 2*dialWindow, "for a client")
}

func TestDialDelayEndsWithOneQuickDial(t *testing.T) {
	directory := newDirectory(64, InitialLinkRate)
	config := &Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
	context, records := NewContext(config, InitialState{Directory: directory}), directory.ListRecords()
	finishDials(context, NormalDialDuration+time.Second, records[1:9]...)
	require.Equal(t, time.Second, context.Peers.GetDialDelay())
	context.Step(Clock{Now: context.Now + config.Interval}, TimerExpired{})
	require.Equal(t, time.Second/2, context.Peers.GetDialDelay())
	finishDials(context, NormalDialDuration/2, records[9])
	finishDials(context, 4*time.Second, records[10:12]...)
	require.Zero(t, context.Peers.GetDialDelay())
}

func TestOneSlowPeerThatKeepsReconnectingSetsNoDialDelay(t *testing.T) {
	context := NewContext(&Config{Parameters: round.Parameters{Interval: 12 * time.Second}}, InitialState{Directory: membership.NewDirectory(nil)})
	var clock Clock
	completeDial := func(id identity.NodeID, duration time.Duration) {
		context.Peers.Connect(&membership.Record{NodeID: id})
		require.True(t, context.Peers.IsDialing(id))
		clock.Now += duration
		context.Step(clock, PeerConnected{Peer: id})
		context.Step(clock, PeerDisconnected{Peer: id})
	}
	completeDial(identity.NodeID{1}, NormalDialDuration)
	for range dialSampleCount {
		completeDial(identity.NodeID{2}, 3*time.Second)
	}
	require.Zero(t, context.Peers.GetDialDelay())
	for index := range byte(dialSampleCount - 1) {
		completeDial(identity.NodeID{3, index}, 3*time.Second)
	}
	require.Equal(t, maxExtension, context.Peers.GetDialDelay())
}
