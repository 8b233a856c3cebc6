package retention_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func (s *scenario) setClocks(offset time.Duration) {
	for _, node := range s.Nodes {
		node.ClockOffset = offset
	}
}

// skipNumbers makes the next round's number higher by count.
func (s *scenario) skipNumbers(count uint64) {
	s.signer.WaitForTerm()
	s.signer.SetTip(round.ID{Number: s.signer.SignRound(0).Header.Number + count})
}

func TestRoundsExpireAfterOneWindow(t *testing.T) {
	s := newScenario(t)
	s.runRounds(3 * windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

func TestFastClocksAndAHighNumberPruneNothingEarly(t *testing.T) {
	s := newScenario(t)
	s.runRounds(3)
	s.skipNumbers(300)
	s.signer.WaitForCheckpoint(s.runRounds(1))
	s.setClocks(year)
	s.runRounds(1)
	s.restart(s.Nodes...)
	s.runRounds(2 * windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

func TestCorrectedClocksNeitherHastenNorDelayPruning(t *testing.T) {
	for _, offset := range []time.Duration{-year, year} {
		s := newScenario(t)
		s.setClocks(offset)
		s.runRounds(windowRounds / 2)
		s.skipNumbers(300)
		s.runRounds(1)
		s.setClocks(0)
		s.runRounds(2)
		s.restart(s.Members[0])
		s.runRounds(windowRounds + 1)
		s.requirePruned(maxDelay, s.Nodes...)
	}
}

// Each release time passes just before the preceding one is a window old.
func TestStaggeredReleaseTimesDoNotDelayPruning(t *testing.T) {
	s := newScenario(t)
	for index := range 2 * windowRounds {
		s.releaseRound(time.Duration(index) * window * 3 / 4)
		s.run(interval)
	}
	s.requirePruned(maxDelay, s.Nodes...)
}

func TestFastPublisherDoesNotHastenPruning(t *testing.T) {
	s := newScenario(t)
	for range 3 * windowRounds {
		s.releaseRound(-year)
		s.run(time.Second)
	}
	s.run(window + maxDelay)
	s.requirePruned(maxDelay, s.Nodes...)
	require.EqualValues(t, 3*windowRounds, getOldestRound(s.Members[0]), "the last round stays")
}

func TestChangeOfTheIntervalKeepsTheDurationOfTheWindow(t *testing.T) {
	for _, changed := range []time.Duration{interval / 4, 2 * interval} {
		s := newScenario(t)
		s.runRounds(windowRounds)
		// The update arrives a window after its signing.
		s.applyUpdate(networkfile.Change{NewestRound: 1, Interval: changed}, s.Nodes...)
		s.run(time.Second)
		s.runRounds(int((window + 7*changed) / changed))
		s.requirePruned(7*max(changed, interval), s.Nodes...)
	}
}

// A node with a shorter window in its file takes every round for old, and reports and votes accordingly.
func TestMinorityWithAShorterWindowPrunesNothingEarly(t *testing.T) {
	network := newNetwork(t)
	edited := *network.GetNetworkFile()
	edited.RetentionRounds = 1
	s := startScenario(t, network)
	for _, node := range []*engine.Node{s.Publisher, s.Members[0], s.Members[1]} {
		editNetworkFile(node, &edited)
	}
	s.runRounds(2 * windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

func TestFrequentRestartsOfAllVotersDoNotStopExpiry(t *testing.T) {
	s := newScenario(t)
	for index := range 3 * windowRounds {
		s.restart(s.listVoters()[index%5])
		s.runRounds(1)
	}
	s.requirePruned(maxDelay+2*interval, s.Nodes...)
}

// No process lives for a mark's share of the window, and the release times show no age.
func TestUptimeAddsUpAcrossRestarts(t *testing.T) {
	const retentionRounds = 8 * checkpoint.MarkCount
	for name, writeError := range map[string]error{"free space": nil, "full disks": errors.New("no space left on device")} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, protocoltest.NewNetwork(t, 2, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = retentionRounds }))
			s.signer.WaitForCheckpoint(s.releaseRound(year))
			for _, node := range s.Nodes {
				node.Store.SetUnreservedWriteError(writeError)
			}
			for range 5 {
				s.run(6 * interval)
				s.restart(s.Nodes...)
				s.signer.WaitForTerm()
			}
			require.Positive(t, s.signer.Checkpoint.Retention.Marks[0])
		})
	}
}

func TestTimeInWhichAllNodesAreDownDoesNotCount(t *testing.T) {
	s := newScenario(t)
	s.runRounds(windowRounds / 2)
	protocoltest.KillAll(s.Nodes...)
	s.Run(3 * window)
	s.restart(s.Nodes...)
	s.runRounds(3)
	require.EqualValues(t, 1, getOldestRound(s.Members[0]))
	s.runRounds(windowRounds)
	require.Greater(t, getOldestRound(s.Members[0]), round.Number(windowRounds/2))
}

func TestRandomFaultsNeitherHastenNorStopPruning(t *testing.T) {
	for seed := range uint64(64) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if seed >= 2 {
				longtest.SkipUnlessEnabled(t)
			}
			t.Parallel()
			checkRandomFaults(t, seed)
		})
	}
}

func checkRandomFaults(t *testing.T, seed uint64) {
	offsets := []time.Duration{0, 0, window / 2, -window / 2, year, -year}
	s, random := newScenario(t), rand.New(rand.NewPCG(seed, 0))
	drawOffset := func() time.Duration { return offsets[random.IntN(len(offsets))] }
	// Elections tolerate one voter with an old or empty disk.
	faulty := s.Members[0]
	s.runRounds(1) // The launch does not survive a restart before the first round.
	backup := faulty.Store.Clone()
	for range 4 * windowRounds {
		node := s.Nodes[random.IntN(len(s.Nodes))]
		switch random.IntN(12) {
		case 0:
			s.setClocks(drawOffset())
		case 1:
			node.ClockOffset = drawOffset()
		case 2:
			s.restart(node)
		case 3:
			s.restart(s.Nodes...)
		case 4:
			s.skipNumbers(random.Uint64N(3 * windowRounds))
		case 5:
			backup = faulty.Store.Clone()
		case 6:
			protocoltest.RestartWithDisk(faulty, []*storetest.Memory{backup.Clone(), storetest.NewMemory()}[random.IntN(2)])
		case 7:
			protocoltest.SetPartition(1, node)
			s.run(time.Duration(random.IntN(4)) * interval)
			protocoltest.SetPartition(0, node)
			s.run(interval)
		}
		s.releaseRound(drawOffset())
		s.run(time.Duration(1+random.IntN(12)) * time.Second)
	}
	s.runRounds(2*windowRounds + 4)
	s.requirePruned(maxDelay, s.Nodes...)
}
