package retention_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// startHold makes node offer 32 columns, and withdraws the offer.
func (s *scenario) startHold(node *engine.Node) {
	for _, groupCount := range []int{32, 8} {
		node.Inject(discovery.CustodyOffered{GroupCount: groupCount})
		s.runRounds(1)
	}
	require.Equal(s.t, 32, node.Machine.Custody.GetCurrentCount())
}

// runUntilFall returns the time until node's count for new rounds is 8.
func (s *scenario) runUntilFall(node *engine.Node) time.Duration {
	startedAt := s.Now()
	for node.Machine.Custody.GetCount(s.runRounds(1).Number) > 8 {
		require.Less(s.t, s.Now()-startedAt, 2*s.window, "the count has not fallen")
	}
	return s.Now() - startedAt
}

func newHoldScenario(t *testing.T) *scenario {
	s := startScenario(t, protocoltest.NewNetwork(t, 2, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = 24 }))
	s.runRounds(2)
	return s
}

func TestLongerIntervalAndAFastClockDoNotShortenAHold(t *testing.T) {
	s := newHoldScenario(t)
	s.startHold(s.Members[0])
	startedAt := s.Now() - interval
	s.runRounds(4)
	s.applyUpdate(networkfile.Change{NewestRound: s.signer.Checkpoint.Round.Number, Interval: 3 * interval}, s.Nodes...)
	s.run(time.Second)
	s.Members[0].ClockOffset = year
	for s.Now()+3*interval < startedAt+s.window {
		s.runRounds(1)
		require.Equal(t, 32, s.Members[0].Machine.Custody.GetCurrentCount())
	}
	s.runUntilFall(s.Members[0])
}

func TestShorterIntervalDoesNotProlongAHold(t *testing.T) {
	s := newHoldScenario(t)
	s.startHold(s.Members[0])
	s.runRounds(20)
	s.applyUpdate(networkfile.Change{NewestRound: s.signer.Checkpoint.Round.Number, Interval: interval / 4}, s.Nodes...)
	s.run(time.Second)
	require.Less(t, 20*interval+s.runUntilFall(s.Members[0]), s.window+maxDelay)
}

func TestFallsTakeEffectAfterTheChainRestartsAtRound1(t *testing.T) {
	s := newScenario(t)
	fallen, falling := s.Members[0], s.Members[1]
	s.runRounds(2 * windowRounds)
	s.startHold(fallen)
	s.runUntilFall(fallen)
	s.startHold(falling)
	s.runRounds(2)
	s.rotatePublisherKey(networkfile.Change{})
	require.LessOrEqual(t, s.runUntilFall(fallen), 5*interval)
	require.Equal(t, 32, falling.Machine.Custody.GetCurrentCount())
	s.runUntilFall(falling)
}
