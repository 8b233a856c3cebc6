package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// laggingNode drives a context that has a timer every 100 ms, as a driver does.
type laggingNode struct{ *Context }

func newLaggingNode(peerCount byte) laggingNode {
	config := &Config{Parameters: round.Parameters{Interval: 12 * time.Second}}
	n := laggingNode{NewContext(config, InitialState{Directory: membership.NewDirectory(nil)})}
	n.Every(100*time.Millisecond, func() {})
	for index := range peerCount {
		n.Step(Clock{}, PeerConnected{Peer: identity.NodeID{index + 1}})
	}
	return n
}

// runTimers expires each timer lag late, until duration has passed.
func (n laggingNode) runTimers(duration, lag time.Duration) {
	for end := n.Now + duration; n.Now < end; {
		deadline, _ := n.GetDeadline()
		n.Step(Clock{Now: deadline + lag, Lag: lag}, TimerExpired{})
	}
}

func (n laggingNode) spendAllCredit() (count int) {
	for count < 1000 && n.Load.TrySpend(1) {
		count++
	}
	return count
}

func TestPeerIsNotSuspectedForThisNodesPause(t *testing.T) {
	n := newLaggingNode(1)
	peer := n.Peers.List()[0]
	n.Peers.ExpectReply(peer, 200*time.Millisecond)
	n.runTimers(time.Second, 30*time.Second)
	n.runTimers(300*time.Millisecond, 0)
	require.False(t, peer.IsSuspect)
	n.runTimers(2*time.Second, 0)
	require.True(t, peer.IsSuspect)
	require.False(t, n.Load.IsOverloaded())
}

func TestOnlyAnOverloadedNodeLimitsOptionalWork(t *testing.T) {
	n := newLaggingNode(0)
	n.runTimers(time.Second, normalLag)
	require.Equal(t, 1000, n.spendAllCredit())
	n.runTimers(time.Second, 2*OverloadLag)
	require.EqualValues(t, maxCredit, n.spendAllCredit())
	for range 101 {
		n.Load.RecordUsefulChunk()
	}
	require.Equal(t, 5, n.spendAllCredit())
	n.runTimers(8*time.Second, 2*OverloadLag) // The node runs for 40% of that time.
	require.Equal(t, 3, n.spendAllCredit())
}

func TestOverloadedNodeDialsFreelyOnlyWhileItHasFewPeers(t *testing.T) {
	for peerCount, expectedCount := range map[byte]int{0: 50, essentialPeerCount: int(maxCredit / CostDial)} {
		n, dialCount := newLaggingNode(peerCount), 0
		n.runTimers(time.Second, 2*OverloadLag)
		for index := range byte(50) {
			id := identity.NodeID{100 + index}
			n.Peers.ConnectDirectly(&membership.Record{NodeID: id})
			if n.Peers.IsDialing(id) {
				dialCount++
			}
		}
		require.Equal(t, expectedCount, dialCount)
	}
}

func TestPeriodicWorkLeavesHalfOfTheBudget(t *testing.T) {
	n := newLaggingNode(0)
	n.runTimers(time.Second, 2*OverloadLag)
	for range 100 {
		n.Load.TrySpendSpare(CostPing)
	}
	require.EqualValues(t, maxCredit/2, n.spendAllCredit())
}

func TestRecurringStallsAreStarvationAndAPauseIsNot(t *testing.T) {
	n := newLaggingNode(0)
	n.runTimers(time.Second, 30*time.Second)
	for age := 30 * time.Second; age > 0; age -= time.Second {
		n.Step(Clock{Now: n.Now + time.Millisecond, SocketLag: age}, TimerExpired{})
	}
	require.False(t, n.Load.IsStarved())
	n.runTimers(starvationPeriod, 0)

	n.runTimers(3*time.Second, 400*time.Millisecond)
	n.runTimers(8*time.Second, 0)
	require.False(t, n.Load.IsOverloaded())
	require.Equal(t, 400*time.Millisecond, n.Load.GetStallTime())
	require.Equal(t, int(maxCredit), n.spendAllCredit())
	n.runTimers(starvationPeriod, 0)
	require.False(t, n.Load.IsStarved())
	require.True(t, n.Load.WasRecentlyStarved())
}

func TestSocketLagCountsWithoutADueTimer(t *testing.T) {
	context := NewContext(&Config{}, InitialState{})
	context.Step(Clock{Now: time.Minute, SocketLag: time.Second}, TimerExpired{})
	require.Equal(t, time.Second, context.Load.GetLag())
}

func TestDeferredTimersWaitAndTheirLagCountsOnce(t *testing.T) {
	context := NewContext(&Config{}, InitialState{})
	late := context.After(time.Second, func() {})
	context.StartJob(&VerifyJob{}, func() { context.After(0, func() { context.Emit(Dial{}) }) })
	clock := Clock{Now: 3 * time.Second, Lag: 2 * time.Second, AreTimersDeferred: true}
	require.Equal(t, []Action{Dial{}}, context.Step(clock, JobFinished{ID: context.lastID}))
	require.True(t, late.IsPending())
	clock.AreTimersDeferred = false
	context.Step(clock, TimerExpired{})
	require.False(t, late.IsPending())
	require.Equal(t, time.Second+normalLag, context.Load.GetRunningTime())
}

func TestPastStallsDelayNoDialOfAStart(t *testing.T) {
	n := newLaggingNode(essentialPeerCount)
	countDials := func() (count int) {
		for ; count < 2*typicalPeerCount && n.Peers.TrySpendDial(); count++ {
			n.Peers.Connect(&membership.Record{NodeID: identity.NodeID{0, 1, byte(n.Peers.dialCount)}})
		}
		return count
	}
	n.runTimers(3*time.Second, 400*time.Millisecond)
	require.Equal(t, int(maxCredit/CostDial), countDials(), "while overloaded")
	n.runTimers(3*time.Second, 0)
	require.True(t, n.Load.IsStarved())
	require.InDelta(t, typicalPeerCount, countDials(), float64(maxCredit/CostDial))
}
