package election_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func runRounds(network *protocoltest.Network, publisher *protocoltest.Signer, roundCount int) {
	for range roundCount {
		publisher.ReleaseCertified()
		network.Run(protocoltest.Interval)
	}
}

// startStandby returns a standby that has waited through several rounds of publisher.
func startStandby(t *testing.T, network *protocoltest.Network, publisher *protocoltest.Signer) *protocoltest.Signer {
	t.Helper()
	publisher.WaitForTerm()
	standby := network.StartStandby()
	network.Run(protocoltest.Interval / 2)
	runRounds(network, publisher, 3)
	require.Empty(t, standby.Terms)
	require.Equal(t, election.StateStandby, standby.Machine.Candidate.GetStatus().State)
	require.Empty(t, standby.Machine.Candidate.ListProblems())
	return standby
}

func TestStandbyTakesOverWithAnIntervalToSpare(t *testing.T) {
	network, publisher := newNetwork(t, 2)
	standby := startStandby(t, network, publisher)
	certified := publisher.ReleaseCertified()
	publisher.Kill()
	require.True(t, network.RunUntil(3*protocoltest.Interval/2, standby.HasTerm))
	require.Equal(t, certified.ID, standby.ReleaseCertified().GetParentID())

	termCount := len(publisher.Terms)
	publisher.Restart(publisher.Store)
	runRounds(network, standby, 5)
	require.Len(t, publisher.Terms, termCount)
}

func TestPublisherThatWasCutOffYieldsWhenItReturns(t *testing.T) {
	network, publisher := newNetwork(t, 6)
	standby := startStandby(t, network, publisher)
	termCount, minority := len(publisher.Terms), append([]*engine.Node{publisher.Node}, network.FullNodes[:2]...)
	protocoltest.SetPartition(1, minority...)
	superseded := publisher.Release(1)
	replacement := standby.ReleaseCertified()
	require.Equal(t, superseded.Number, replacement.Number)

	protocoltest.SetPartition(0, minority...)
	runRounds(network, standby, 8)
	require.False(t, publisher.HasTerm() || publisher.IsCertified(superseded))
	require.Len(t, publisher.Terms, termCount)
	require.Len(t, standby.Terms, 1)

	standby.Kill()
	publisher.ReleaseCertified()
}

func TestStandbyThatWasCutOffDoesNotEndTheTerm(t *testing.T) {
	network, publisher := newNetwork(t, 5)
	standby := startStandby(t, network, publisher)
	termCount, minority := len(publisher.Terms), append([]*engine.Node{standby.Node}, network.FullNodes[:2]...)
	protocoltest.SetPartition(1, minority...)
	runRounds(network, publisher, 3)
	protocoltest.SetPartition(0, minority...)
	runRounds(network, publisher, 8)
	require.Empty(t, standby.Terms)
	require.Len(t, publisher.Terms, termCount)
}

func TestStandbyReplacesAPublisherThatStopsReleasing(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	startStandby(t, network, publisher).ReleaseCertified()
	require.False(t, publisher.HasTerm())
}

// The volume freezes after a release. The next round needs no write before its release, and is the last.
func TestStandbyReplacesAPublisherWithAFrozenVolumeWithinThreeIntervals(t *testing.T) {
	for offset := time.Duration(0); offset < protocoltest.Interval/2; offset += time.Second {
		network, publisher := newNetwork(t, 3)
		standby := startStandby(t, network, publisher)
		publisher.ReleaseCommitted()
		network.Run(offset)
		publisher.DiskDelay = time.Hour
		network.Run(protocoltest.Interval - offset)
		publisher.Release(0)
		require.True(t, network.RunUntil(2*protocoltest.Interval+offset, standby.HasTerm), "offset %s", offset)
	}
}

func TestStandbyReplacesAStalledPublisherThatStillReleases(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	publisher.Machine.IsPublisherStalled = true
	publisher.Release(0)
	network.Run(protocoltest.Interval / 2)
	publisher.Release(0)
	require.True(t, network.RunUntil(protocoltest.Interval, standby.HasTerm))
}

func TestStalledPublisherWithoutAStandbyKeepsItsTerm(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.WaitForTerm()
	publisher.Machine.IsPublisherStalled = true
	runRounds(network, publisher, 3)
	require.Len(t, publisher.Terms, 1)
}

func TestSimultaneousCandidatesSettleOnOne(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(8) {
		network, first := newNetwork(t, 4, func(options *engine.Options) { *options = engine.NewOptions(seed) })
		second := network.StartStandby()
		network.Run(protocoltest.Interval / 2)
		require.NotEqual(t, first.HasTerm(), second.HasTerm())
		if second.HasTerm() {
			first, second = second, first
		}
		termCount := len(first.Terms) + len(second.Terms)
		runRounds(network, first, 4)
		require.Equal(t, termCount, len(first.Terms)+len(second.Terms))
	}
}

func TestDeposedPublisherReplacesItsStalledSuccessor(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	protocoltest.SetPartition(1, publisher.Node)
	standby.ReleaseCertified()
	protocoltest.SetPartition(0, publisher.Node)
	runRounds(network, standby, 8)
	require.False(t, publisher.HasTerm())
	standby.Machine.IsPublisherStalled = true
	requireTakeover(t, network, standby, publisher)
}

// requireTakeover gives successor three intervals, in which leader keeps releasing rounds.
func requireTakeover(t *testing.T, network *protocoltest.Network, leader, successor *protocoltest.Signer) {
	t.Helper()
	for range 3 {
		if leader.HasTerm() {
			leader.Release(0)
		}
		network.RunUntil(protocoltest.Interval, successor.HasTerm)
	}
	require.True(t, successor.HasTerm())
}

func TestStandbyReplacesAPublisherThatLeftTheRegistry(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	standby := startStandby(t, network, publisher)
	publisher.Unregister()
	requireTakeover(t, network, publisher, standby)
	require.False(t, publisher.HasTerm())
}

// inboundFilter drops what a machine receives while isDropping is set.
type inboundFilter struct {
	protocol.Stepper
	isDropping bool
}

func (f *inboundFilter) Step(clock core.Clock, event core.Event) []core.Action {
	switch event.(type) {
	case core.MessageReceived, core.PeerConnected:
		if f.isDropping {
			event = core.TimerExpired{}
		}
	}
	return f.Stepper.Step(clock, event)
}

// The bound is two heartbeat periods, the lease and an election. It does not depend on the timeout of connections.
func TestStandbyReplacesAPublisherThatOnlySends(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	filter := &inboundFilter{}
	publisher.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { filter.Stepper = machine; return filter }
	standby := startStandby(t, network, publisher)
	publisher.ReleaseCommitted()
	filter.isDropping = true
	startedAt := network.Now()
	requireTakeover(t, network, publisher, standby)
	require.Less(t, network.Now()-startedAt, protocoltest.Interval*9/4)
}

func TestStandbyReplacesAPublisherWithAFrozenVolumeWithinThreeShortIntervals(t *testing.T) {
	const interval = 2 * time.Second
	network, publisher := newNetwork(t, 3, func(options *engine.Options) { options.Parameters.Interval = interval })
	publisher.WaitForTerm()
	standby := network.StartStandby()
	for range 10 {
		publisher.ReleaseCommitted()
		network.Run(interval)
	}
	require.Empty(t, standby.Terms)
	publisher.ReleaseCommitted()
	publisher.DiskDelay = time.Hour
	network.Run(interval)
	publisher.Release(0)
	isReplaced := network.RunUntil(2*interval, standby.HasTerm)
	knownbug.ExpectFailure(t, "P51", func(t testing.TB) { require.True(t, isReplaced) })
	standby.WaitForTerm()
}
