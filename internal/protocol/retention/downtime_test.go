package retention_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// daysPerWindow is that of the default window.
const daysPerWindow = 18

// newLargeScenario returns a network of 9 voters, of which the members may fail.
func newLargeScenario(t *testing.T, retentionRounds uint64) *scenario {
	return startScenario(t, protocoltest.NewNetwork(t, 8, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = retentionRounds }))
}

// getMaxDelay returns the documented time for which a round may outlast the window.
func (s *scenario) getMaxDelay() time.Duration {
	return s.window*3/100 + 7*max(interval, s.signer.Machine.Config.Interval)
}

func (s *scenario) requireNoWrongFloor() {
	s.t.Helper()
	for _, node := range s.Nodes {
		require.False(s.t, node.IsRunning() && node.Machine != nil && hasWrongFloorProblem(node), "node %d", node.Index)
	}
}

// runDay runs for a day, in which each of members is absent once, and at most three at a time.
// setAbsent starts and ends an absence. A quorum is up throughout, so rounds must commit.
func (s *scenario) runDay(random *rand.Rand, members []*engine.Node, setAbsent func(node *engine.Node, isAbsent bool)) {
	s.t.Helper()
	members = slices.Clone(members)
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	roundCount := int(s.window / daysPerWindow / s.signer.Machine.Config.Interval)
	for group := range slices.Chunk(members, 3) {
		for _, node := range group {
			setAbsent(node, true)
		}
		s.runRounds(max(1, roundCount/3-1))
		s.run(time.Duration(random.Int64N(int64(time.Second))))
		for _, node := range group {
			setAbsent(node, false)
		}
		s.signer.WaitForCheckpoint(s.runRounds(1))
		s.requireNoWrongFloor()
	}
}

func (s *scenario) setStopped(node *engine.Node, isStopped bool) {
	if isStopped {
		node.Kill()
	} else {
		s.restart(node)
	}
}

func setIsolated(node *engine.Node, isIsolated bool) {
	if isIsolated {
		protocoltest.SetPartition(1+node.Index, node)
	} else {
		protocoltest.SetPartition(0, node)
	}
}

func TestVotersThatAreDownInTurnKeepThePaceOfExpiry(t *testing.T) {
	t.Parallel()
	s, random := newLargeScenario(t, 9*daysPerWindow), rand.New(rand.NewPCG(1, 0))
	s.runRounds(2)
	for s.Now() < s.window*5/4 {
		s.runDay(random, s.Members, s.setStopped)
	}
	s.requirePruned(s.getMaxDelay(), s.Publisher)
}

// The publisher releases rounds during the outage, so the voters that stayed up find the floor late by both time and count.
func TestCommitsContinueAfterAnOutageOfMostVoters(t *testing.T) {
	t.Parallel()
	const retentionRounds = 80
	s := newLargeScenario(t, retentionRounds)
	s.runRounds(retentionRounds)
	stopped := s.Members[:5]
	protocoltest.KillAll(stopped...)
	s.runRounds(retentionRounds * 3 / 2)
	s.restart(stopped[1:]...)
	for range retentionRounds / 2 {
		s.signer.WaitForCheckpoint(s.runRounds(1))
		s.requireNoWrongFloor()
	}
}

// A voter must not take the ages of a minority, nor the advance of its own wall clock.
func TestReturningVoterRegainsOnlyWhatAQuorumHasMeasured(t *testing.T) {
	s := newLargeScenario(t, 64)
	s.runRounds(8)
	stopped := s.Members[:5]
	protocoltest.KillAll(stopped...)
	s.run(s.window)
	s.restart(stopped...)
	s.run(2 * interval)
	require.Positive(t, s.requestMarks(s.Members[5]).GetExpirableRound())
	require.Zero(t, s.requestMarks(stopped[0])[32])
}

// slewedClock is a machine whose monotonic clock runs a twelfth fast, and whose driver says so.
type slewedClock struct{ *protocol.Machine }

func (c slewedClock) Step(clock core.Clock, event core.Event) []core.Action {
	clock.Slew = clock.Now / 12
	clock.Now += clock.Slew
	return c.Machine.Step(clock, event)
}

func (c slewedClock) GetDeadline() (time.Duration, bool) {
	deadline, ok := c.Machine.GetDeadline()
	return deadline - deadline/13 + 1, ok
}

func TestSlewedClocksPruneNothingEarly(t *testing.T) {
	const retentionRounds = 128
	network := protocoltest.NewNetwork(t, 2, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = retentionRounds })
	for _, node := range slices.Concat(network.FullNodes, network.Members) {
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return slewedClock{machine} }
	}
	s := startScenario(t, network)
	s.runRounds(retentionRounds + 16)
	s.requirePruned(s.getMaxDelay(), s.Publisher)
}

func TestManyWindowsOfDowntimeKeepBothBoundsOfExpiry(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			checkManyWindows(t, seed)
		})
	}
}

// checkManyWindows runs days of staggered downtime, with a long outage or a change of the interval about once per window.
func checkManyWindows(t *testing.T, seed uint64) {
	const windowCount, graceRounds = 4, 64
	s, random := newLargeScenario(t, 12*daysPerWindow), rand.New(rand.NewPCG(seed, 0))
	intervals := []time.Duration{interval * 2 / 3, 2 * interval, interval}
	// The rounds up to lateRound were retained during an outage, whose time does not count. Its gap expires after its grace rounds.
	var lateRound round.Number
	var outageDelay time.Duration
	s.GetNetworkFile().Scheme = "kzg" // An update needs one.
	s.runRounds(2)
	for day := 1; s.Now() < windowCount*s.window; day++ {
		members := s.Members[random.IntN(2)*2:]
		s.runDay(random, members, []func(*engine.Node, bool){s.setStopped, s.setStopped, setIsolated}[random.IntN(3)])
		if getOldestRound(s.Publisher) > lateRound {
			outageDelay = 0
		}
		if delay := s.getMaxDelay() + 7*interval + outageDelay; s.Now() > s.window+delay+interval {
			s.requirePruned(delay, s.Publisher)
		}
		switch {
		case day%daysPerWindow == 6:
			changed := intervals[(int(seed)+day/daysPerWindow)%len(intervals)]
			require.NoError(t, s.SignUpdate(networkfile.Change{NewestRound: s.signer.Checkpoint.Round.Number, Interval: changed}))
			setNetwork(s.GetNetworkFile(), s.Nodes...)
			s.run(time.Second)
		case day%(3*daysPerWindow) == 12+int(seed%2)*daysPerWindow:
			stopped, startedAt := s.Members[:5], s.Now()
			protocoltest.KillAll(stopped...)
			s.runRounds(int(s.window / time.Duration(2+random.IntN(3)) / s.signer.Machine.Config.Interval))
			s.restart(stopped...)
			last := s.runRounds(4)
			s.signer.WaitForCheckpoint(last)
			lateRound, outageDelay = last.Number+graceRounds, outageDelay+s.Now()-startedAt+graceRounds*2*interval
		}
	}
}
