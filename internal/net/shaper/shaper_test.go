package shaper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testRate = 200_000
	// A packet of fullBytes takes packetTime at testRate.
	fullBytes  = 1250 - ipHeaderBytes
	packetTime = 50 * time.Millisecond
)

type fixture struct {
	Shaper[string, string]
	now time.Duration
}

func newFixture() *fixture {
	f := &fixture{now: time.Minute}
	f.SetRate(testRate)
	return f
}

// enqueuePackets queues packets that are named by key and their index.
func (f *fixture) enqueuePackets(key string, class Class, count, payloadBytes int) {
	for index := range count {
		f.Enqueue(f.now, key, class, fmt.Sprint(key, index), payloadBytes)
	}
}

func (f *fixture) dequeueAll() (packets []string) {
	for deadline, ok := f.GetDeadline(); ok; deadline, ok = f.GetDeadline() {
		f.now = max(f.now, deadline)
		if packet, isDue := f.Dequeue(f.now); isDue {
			packets = append(packets, packet)
		}
	}
	return packets
}

func TestPacketsLeaveInOrderAtTheirShareOfTheRate(t *testing.T) {
	f := newFixture()
	f.enqueuePackets("member", ClassMember, 4, fullBytes)
	require.Equal(t, []string{"member0", "member1", "member2", "member3"}, f.dequeueAll())
	require.InDelta(t, 3*packetTime*100/sparePercent, f.now-time.Minute, float64(2*timerSlack))
}

func TestClientAndSmallPacketsOvertakeHandshakes(t *testing.T) {
	f := newFixture()
	for index := range 50 {
		f.enqueuePackets(fmt.Sprint("handshake", index), ClassHandshake, 2, fullBytes)
	}
	f.enqueuePackets("client", ClassUrgent, 10, fullBytes)
	f.enqueuePackets("request", ClassMember, 1, 60)
	sent := f.dequeueAll()
	require.Equal(t, "request0", sent[0])
	require.Equal(t, 10, slices.Index(sent, "client9"))
	require.Less(t, f.now-time.Minute, 3*maxQueueDelay, "packets older than maxQueueDelay were sent")
}

func TestOnlyTheTailOfAClientIsSentAgain(t *testing.T) {
	f := newFixture()
	f.enqueuePackets("client", ClassUrgent, 3, fullBytes)
	expected := []string{"client0", "client1", "client2", "client1", "client2", "client1", "client2"}
	require.Equal(t, expected, f.dequeueAll())
}

func TestFinishedHandshakeIsNotSentAgain(t *testing.T) {
	f := newFixture()
	f.Enqueue(f.now, "peer", ClassHandshake, "flight", fullBytes)
	f.Enqueue(f.now, "peer", ClassMember, "hello", fullBytes)
	require.Equal(t, []string{"hello"}, f.dequeueAll())
}

func TestHandshakesCannotExhaustTheFlows(t *testing.T) {
	f := newFixture()
	for index := range 2 * maxFlowCount {
		f.enqueuePackets(fmt.Sprint("handshake", index), ClassHandshake, 1, fullBytes)
	}
	f.enqueuePackets("member", ClassMember, 2*maxFlowPacketCount, fullBytes)
	require.Len(t, f.flows, maxFlowCount/2+1)
	require.Len(t, f.flows[maxFlowCount/2].unsent, maxFlowPacketCount)
	require.Equal(t, "member0", f.dequeueAll()[0])
}

func TestInactiveShaperHoldsNothing(t *testing.T) {
	f := newFixture()
	f.enqueuePackets("before", ClassUrgent, 1, fullBytes)
	f.SetRate(0)
	f.enqueuePackets("after", ClassUrgent, 1, fullBytes)
	require.Empty(t, f.dequeueAll())
}

func TestMembersCannotExhaustTheFlowsOfClients(t *testing.T) {
	f := newFixture()
	for index := range 3 * maxFlowCount {
		f.enqueuePackets(fmt.Sprint("member", index), ClassMember, 1, fullBytes)
	}
	f.enqueuePackets("client", ClassUrgent, 1, fullBytes)
	require.Contains(t, f.dequeueAll(), "client0")
}
