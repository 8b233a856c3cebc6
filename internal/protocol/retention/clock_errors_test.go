package retention_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/longtest"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const windowDuration = windowRounds * protocoltest.Interval

// clockScenario releases rounds whose numbers are a window apart, so that only time retains them.
type clockScenario struct {
	t       *testing.T
	network *protocoltest.Network
	member  *engine.Node
	// releaseTimes holds the true release time of each round.
	releaseTimes []time.Duration
}

func newClockScenario(t *testing.T) *clockScenario {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	return &clockScenario{t: t, network: network, member: network.Members[0]}
}

func getRoundNumber(index int) round.Number { return round.Number(1 + index*windowRounds) }

// runRound releases a round whose signed time is wrong by publisherOffset, and runs for one interval.
func (s *clockScenario) runRound(publisherOffset time.Duration) {
	header := signEmptyRound(s.t, s.network, getRoundNumber(len(s.releaseTimes)), engine.StartTime.Add(s.network.Now()+publisherOffset))
	s.releaseTimes = append(s.releaseTimes, s.network.Now())
	pushHeader(s.network, header)
	s.network.Run(protocoltest.Interval)
}

func (s *clockScenario) restartMember(downtime time.Duration) {
	s.member.Kill()
	s.network.Run(downtime)
	s.member.Start()
	s.network.Run(5 * time.Second)
}

func (s *clockScenario) requireNoEarlyPruning(t testing.TB) {
	for index, releasedAt := range s.releaseTimes {
		if age := s.network.Now() - releasedAt; age < windowDuration {
			require.LessOrEqual(t, getOldestRound(s.member), getRoundNumber(index), "a round was pruned at age %v of %v", age, windowDuration)
		}
	}
}

// The peers' clocks are not ahead (L18), and the member's and the publisher's are not both behind for the same round (L31).
func TestRandomClockErrorsNeitherHastenNorStopPruning(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { checkRandomClockErrors(t, seed) })
	}
}

func checkRandomClockErrors(t *testing.T, seed uint64) {
	offsets := []time.Duration{0, 0, windowDuration / 2, -windowDuration / 2, 1000 * time.Hour, -1000 * time.Hour}
	s, random, hasRestarts := newClockScenario(t), rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
	var publisherOffset, memberOffset, peerOffset time.Duration
	for range 4 * windowRounds {
		for _, offset := range []*time.Duration{&publisherOffset, &memberOffset, &peerOffset} {
			if random.IntN(6) == 0 {
				*offset = offsets[random.IntN(len(offsets))]
			}
		}
		peerOffset = min(peerOffset, 0)
		if publisherOffset < 0 {
			memberOffset = max(memberOffset, 0)
		}
		for _, node := range s.network.Nodes {
			node.ClockOffset = peerOffset
		}
		s.member.ClockOffset = memberOffset
		if hasRestarts && random.IntN(8) == 0 {
			s.restartMember(time.Duration(random.IntN(3)) * protocoltest.Interval)
		}
		s.runRound(publisherOffset)
		s.requireNoEarlyPruning(t)
	}
	for _, node := range s.network.Nodes {
		node.ClockOffset = 0
	}
	s.runRound(0)
	s.network.Run(3 * windowDuration)
	require.Greater(t, getOldestRound(s.member), getRoundNumber(len(s.releaseTimes)-2))
}

func TestBackdatedRoundsAfterAForwardClockStepAreNotPrunedEarly(t *testing.T) {
	s := newClockScenario(t)
	s.member.ClockOffset = 1000 * time.Hour
	for index := range 3 * windowRounds {
		s.runRound(-1000 * time.Hour)
		s.member.ClockOffset = 0
		if index == 2*windowRounds {
			s.restartMember(0)
		}
		s.requireNoEarlyPruning(t)
	}
	require.Greater(t, getOldestRound(s.member), getRoundNumber(3*windowRounds/2))
}

func TestBackdatedRoundStoredWithASlowClockIsNotPrunedEarly(t *testing.T) {
	s := newClockScenario(t)
	for _, offset := range []time.Duration{-1000 * time.Hour, 0, 0, 0} {
		s.member.ClockOffset = offset
		s.runRound(offset)
	}
	knownbug.ExpectFailure(t, "L31", s.requireNoEarlyPruning)
	s.restartMember(0)
	s.network.Run(3 * protocoltest.Interval)
	knownbug.ExpectFailure(t, "L31", s.requireNoEarlyPruning)
}

// To the slow clock, every stored round looks postdated, which raises the uptime of its storage.
func TestShortBackwardClockStepDoesNotDelayPruning(t *testing.T) {
	s := newClockScenario(t)
	for index := range 2 * windowRounds {
		s.member.ClockOffset = 0
		if index == windowRounds+2 {
			s.member.ClockOffset = -1000 * time.Hour
		}
		s.runRound(s.member.ClockOffset)
		s.requireNoEarlyPruning(t)
	}
	require.Greater(t, getOldestRound(s.member), getRoundNumber(windowRounds-2))
}

// During a suspension, all wall clocks advance and the member's monotonic clock does not.
func TestSuspensionDoesNotDelayPruning(t *testing.T) {
	s := newClockScenario(t)
	var suspendedDuration time.Duration
	for range windowRounds {
		s.runRound(suspendedDuration)
		suspendedDuration += protocoltest.Interval / 2
		for _, node := range s.network.Nodes {
			node.ClockOffset = suspendedDuration
		}
	}
	require.Greater(t, getOldestRound(s.member), getRoundNumber(1))
}

// The clocks were ahead for all preloaded rounds, so none looked postdated at its storage. They fill three listings.
func TestManyRoundsStoredWithAFastClockArePrunedAfterOneWindow(t *testing.T) {
	const roundCount, correction = 600, -1000 * time.Hour
	network := newNetwork(t)
	network.PreloadAll(roundCount, 0)
	for _, node := range network.Nodes {
		node.ClockOffset = correction
	}
	s := &clockScenario{t: t, network: network, member: network.Members[0]}
	network.Run(5 * time.Second)
	pushHeader(network, signEmptyRound(t, network, roundCount+windowRounds+1, s.member.GetWallTime()))
	network.Run(windowDuration / 2)
	// The oldest rounds have expired, but no stored time proves it.
	knownbug.ExpectFailure(t, "P43", func(t testing.TB) { require.Greater(t, getOldestRound(s.member), round.Number(1)) })
	s.restartMember(0)
	network.Run(windowDuration/2 - protocoltest.Interval)
	require.EqualValues(t, 1, getOldestRound(s.member))
	network.Run(windowDuration / 2)
	require.Greater(t, getOldestRound(s.member), round.Number(roundCount))
}
