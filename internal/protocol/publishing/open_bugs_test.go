package publishing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestIdleNetworkKeepsItsIntervalWithAThirdOfTheMembersDead(t *testing.T) {
	t.Parallel()
	const interval, roundCount = 500 * time.Millisecond, 24
	h := startPacedPublisher(t, interval)
	require.Equal(t, 6, h.countReleases(6*interval))
	protocoltest.KillAll(h.network.Members[:3]...)
	releaseCount := h.countReleases(roundCount * interval)
	h.requirePublished(2)
	knownbug.ExpectFailure(t, "P741", func(t testing.TB) { require.GreaterOrEqual(t, releaseCount, roundCount*9/10) })
}

// On real nodes such an election can succeed, if the voters then read the poll before the heartbeats.
func TestLongerStallOfAllVotersStartsNoElection(t *testing.T) {
	t.Parallel()
	h := startPacedPublisher(t, 500*time.Millisecond)
	standby := h.startStandby()
	for _, member := range h.network.Members {
		member.Host.SetPaused(true)
	}
	isElecting := h.network.RunUntil(5*time.Second, func() bool { return standby.Machine.Candidate.GetStatus().State == election.StateElecting })
	knownbug.ExpectFailure(t, "P742", func(t testing.TB) { require.False(t, isElecting) })
}

func TestMemberWithAMuchSlowerCPUKeepsUp(t *testing.T) {
	t.Parallel()
	h := startPacedPublisher(t, 100*time.Millisecond)
	slow := h.network.Members[0]
	slow.Costs.Step = 50 * time.Millisecond
	h.network.Run(10 * time.Second)
	backlog := slow.Host.UseCPU(0) - slow.Host.Now()
	knownbug.ExpectFailure(t, "P742", func(t testing.TB) { require.Less(t, backlog, 5*time.Second) })
}

// attestationFilter drops the attestations of round unsealed.
type attestationFilter struct {
	*protocol.Machine
	unsealed *round.Number
}

func (f attestationFilter) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	if message, isMatch := received.Message.(*wire.Attestations); isMatch && message.Round == *f.unsealed {
		event = core.TimerExpired{}
	}
	return f.Machine.Step(clock, event)
}

func TestNamespacePublishesBesideARoundThatIsNeverSealed(t *testing.T) {
	t.Parallel()
	network := protocoltest.NewNetwork(t, 8, 1, func(options *engine.Options) { options.Parameters.Interval = 2 * time.Second })
	var unsealed round.Number
	for _, node := range network.Nodes {
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return attestationFilter{machine, &unsealed} }
	}
	network.Run(time.Millisecond)
	h := newHost(t, network, network.Publisher)
	h.waitForTerm()
	h.waitForAcknowledgement()
	unsealed = h.Machine.GetChainHeight() + 1
	first := h.startSubmission(2)
	network.Run(10 * time.Second)
	require.Zero(t, first.Length)
	h.released = nil
	h.startSubmission(3)
	network.Run(10 * time.Second)
	hasRows := len(h.released) > 0
	require.True(t, network.RunUntil(30*time.Second, func() bool { return len(h.released) > 0 }))
	knownbug.ExpectFailure(t, "P743", func(t testing.TB) { require.True(t, hasRows, "the rounds of 10 s are empty") })
}
