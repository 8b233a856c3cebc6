package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

func TestClockOffsetIgnoresLateHeadersAndFollowsAJump(t *testing.T) {
	var observed observations
	header := &round.Header{ReleasedAt: time.Unix(1000, 0)}
	addDelays := func(delays ...time.Duration) time.Duration {
		for _, delay := range delays {
			observed.addRound(header, header.ReleasedAt.Add(delay), 0, 0)
		}
		return estimateClockOffset(observed.headerDelays)
	}
	require.Zero(t, addDelays(time.Minute))
	require.Equal(t, time.Millisecond, addDelays(time.Millisecond, time.Minute))
	for range clockSampleCount - 2 {
		require.Equal(t, time.Millisecond, addDelays(time.Hour))
	}
	require.Equal(t, time.Hour, addDelays(time.Hour, time.Hour))
}

func TestSubscriberThatFallsBehindIsClosed(t *testing.T) {
	var feed noticeFeed
	notices, cancel := feed.subscribe(func(notice core.Event) bool { return notice != core.TimerExpired{} })
	defer cancel()
	for index := range subscriptionCapacity + 2 {
		feed.publish(core.TimerExpired{})
		feed.publish(core.JobFinished{ID: uint64(index)})
	}
	count := 0
	for notice := range notices {
		require.Equal(t, core.JobFinished{ID: uint64(count)}, notice)
		count++
	}
	require.Equal(t, subscriptionCapacity, count)
}

func TestLateHeadersAfterAPauseShowNoClockOffset(t *testing.T) {
	var observed observations
	header := &round.Header{}
	for index := range clockSampleCount {
		observed.addRound(header, header.ReleasedAt, time.Duration(index)*time.Second, time.Second)
	}
	for range clockSampleCount {
		observed.addRound(header, header.ReleasedAt.Add(time.Minute), 2*time.Minute, time.Second)
	}
	require.Zero(t, estimateClockOffset(observed.headerDelays))
}

func TestLateHeadersBeforeAnAdmissionShowNoClockOffset(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{Interval: time.Second}}
	n := &Node{config: config, machine: &protocol.Machine{Context: core.NewContext(config, core.InitialState{})}}
	receiveLateHeaders := func() time.Duration {
		for range minClockSampleCount {
			header := &round.Header{ReleasedAt: time.Unix(1000, 0)}
			n.machine.Now, n.machine.Wall = n.machine.Now+time.Second, header.ReleasedAt.Add(time.Minute)
			n.handleNotice(core.RoundActivated{Header: header})
		}
		return estimateClockOffset(n.observed.headerDelays)
	}
	n.admissionProblem.Store(new(health.AwaitingAdmission.NewProblem("")))
	require.Zero(t, receiveLateHeaders())
	n.admissionProblem.Store(nil)
	require.Equal(t, time.Minute, receiveLateHeaders())
}
