package health

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitingNodeWithoutPeersReportsOnlyItsRequestAndItsOwnFaults(t *testing.T) {
	observations := Observations{Uptime: time.Hour, CatchUpDuration: time.Hour, Interval: time.Second, HasRegistry: true}
	_, problems := Diagnose(observations)
	require.True(t, HasProblem(problems, NoPeers.Code))

	observations.Reported = []Problem{AwaitingAdmission.NewProblem("It waits.")}
	state, problems := Diagnose(observations)
	require.Equal(t, StateStarting, state)
	require.Equal(t, observations.Reported, problems)

	observations.StoreError = errors.New("disk is full")
	state, _ = Diagnose(observations)
	require.Equal(t, StateFailing, state)
}
