package publishing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// queuedMachine is told how long its events wait for a core, as by the timestamps of a real socket.
type queuedMachine struct {
	*protocol.Machine
	node *engine.Node
}

func (m queuedMachine) Step(clock core.Clock, event core.Event) []core.Action {
	clock.SocketLag = m.node.Host.UseCPU(0) - m.node.Host.Now()
	return m.Machine.Step(clock, event)
}

// startPacedPublisher returns the publisher of 8 members, after its first acknowledgement.
func startPacedPublisher(t *testing.T, interval time.Duration, changes ...func(*engine.Options)) *host {
	network := protocoltest.NewNetwork(t, 8, 1, append(changes, func(options *engine.Options) { options.Parameters.Interval = interval })...)
	for _, member := range network.Members {
		member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return queuedMachine{machine, member} }
	}
	network.Run(time.Millisecond)
	h := newHost(t, network, network.Publisher)
	h.waitForTerm()
	h.waitForAcknowledgement()
	return h
}

func (h *host) setMemberStepTime(duration time.Duration) {
	for _, member := range h.network.Members {
		member.Costs.Step = duration
	}
}

// countReleases runs the network for duration.
func (h *host) countReleases(duration time.Duration) int {
	height := h.Machine.GetChainHeight()
	h.network.Run(duration)
	return int(h.Machine.GetChainHeight() - height)
}

func (h *host) reportsDelay() bool {
	return health.HasProblem(h.Machine.Publishing.ListProblems(), health.RoundsDelayed.Code)
}

// Members need 5 ms for each event. That suffices for a round every 4 s, but not for ten empty rounds a second.
func TestSubmissionIsAcknowledgedWhileMembersLackCPUTime(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{4 * time.Second, 100 * time.Millisecond} {
		h := startPacedPublisher(t, interval)
		h.setMemberStepTime(5 * time.Millisecond)
		h.network.Run(10 * time.Second)
		reference := h.startSubmission(2)
		require.True(t, h.network.RunUntil(20*time.Second, func() bool { return reference.Length > 0 }),
			"no acknowledgement in 20 s at an interval of %s", interval)
	}
}

func TestOverloadKeepsFullRoundsAndThePublisher(t *testing.T) {
	t.Parallel()
	const interval, rowCount, submissionCount = 100 * time.Millisecond, 4, 12
	for _, stepTime := range []time.Duration{5 * time.Millisecond, 12 * time.Millisecond} {
		h := startPacedPublisher(t, interval, func(options *engine.Options) {
			options.Parameters.MaxRows, options.Parameters.StripeRows = rowCount, 1
			options.Costs, _ = engine.GetCosts("sha256")
		})
		h.startStandby()
		h.network.Run(3 * time.Second) // The new registry starts a term.
		endedTerms, normalStepTime := collectNotices[core.TermEnded](h), h.network.Members[0].Costs.Step
		h.setMemberStepTime(stepTime)
		h.released = nil
		acknowledgedCount, maxUndecidedCount := 0, uint64(0)
		for index := range submissionCount {
			content := make([]byte, publishing.GetRoundCapacity(rowCount, round.DefaultNamespace))
			h.Inject(publishing.Submitted{
				Submission: h.spool.AddContent(round.DefaultNamespace, content, round.Hash{2, byte(index)}),
				OnFinished: func(_ publishing.Acknowledgement, err error) {
					if err == nil {
						acknowledgedCount++
					}
				},
			})
		}
		h.network.Run(5 * interval)
		require.LessOrEqual(t, len(h.released), 2, "the latency of empty rounds has allowed a burst of full ones")
		reportedDelay := false
		require.True(t, h.network.RunUntil(2*time.Minute, func() bool {
			maxUndecidedCount = max(maxUndecidedCount, h.Machine.GetChainHeight()-h.committed.Round.Number)
			reportedDelay = reportedDelay || h.reportsDelay()
			return acknowledgedCount == submissionCount
		}), "%d acknowledgements with steps of %s", acknowledgedCount, stepTime)
		require.Empty(t, *endedTerms)
		require.True(t, reportedDelay)
		require.Less(t, maxUndecidedCount, uint64(32))
		require.LessOrEqual(t, len(h.released), submissionCount*3/2, "rounds have shrunk")

		h.setMemberStepTime(normalStepTime)
		h.network.Run(10 * time.Second)
		require.Equal(t, 20, h.countReleases(20*interval))
		require.False(t, h.reportsDelay())
	}
}

func TestHealthyNetworkKeepsAnIntervalFarBelowItsLatency(t *testing.T) {
	t.Parallel()
	for _, network := range []struct{ interval, delay, rampTime time.Duration }{
		{interval: 20 * time.Millisecond, delay: 40 * time.Millisecond, rampTime: 2 * time.Second},
		{interval: 250 * time.Millisecond, delay: 600 * time.Millisecond, rampTime: 30 * time.Second},
	} {
		h := startPacedPublisher(t, network.interval, func(options *engine.Options) {
			options.GetDelay = func(int, int) time.Duration { return network.delay }
		})
		h.network.Run(network.rampTime)
		require.Equal(t, 100, h.countReleases(100*network.interval), "one-way delay %s", network.delay)
	}
}

// The voters answer heartbeats, but complete no round.
func TestReleasesBackOffWithoutLosingTheLease(t *testing.T) {
	t.Parallel()
	h := startPacedPublisher(t, time.Second)
	h.startStandby()
	endedTerms := collectNotices[core.TermEnded](h)
	h.setMemberWriteError(errDiskFull)
	h.network.Run(time.Minute)
	require.Equal(t, 3, h.countReleases(time.Minute))
	require.True(t, h.reportsDelay())
	require.Empty(t, *endedTerms)

	h.setMemberWriteError(nil)
	h.network.Run(6 * time.Second)
	require.Equal(t, 5, h.countReleases(5*time.Second))
	h.requirePublished(2)
}

func TestDelayIsReportedWithoutAPauseAtTheDefaultInterval(t *testing.T) {
	t.Parallel()
	h := startPacedPublisher(t, protocoltest.Interval)
	h.setMemberWriteError(errDiskFull)
	require.True(t, h.network.RunUntil(3*time.Minute, h.reportsDelay))
	require.False(t, h.network.RunUntil(3*time.Minute, func() bool { return !h.reportsDelay() }))
}

// Whether such an election succeeds depends on the order in which each voter then reads the heartbeats and the poll.
func TestShortStallOfAllVotersStartsNoElection(t *testing.T) {
	t.Parallel()
	h := startPacedPublisher(t, 500*time.Millisecond)
	standby := h.startStandby()
	for _, member := range h.network.Members {
		member.Host.SetPaused(true)
	}
	isElecting := func() bool { return standby.Machine.Candidate.GetStatus().State == election.StateElecting }
	require.False(t, h.network.RunUntil(2500*time.Millisecond, isElecting))
	require.True(t, h.network.RunUntil(2500*time.Millisecond, isElecting))
}
