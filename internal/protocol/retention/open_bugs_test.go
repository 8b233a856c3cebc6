package retention_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// Exactly two of three voters are up. One stops a second before the other one starts.
func TestBriefLossesOfTheQuorumDelayExpiryOnlyByTheirLength(t *testing.T) {
	s := startScenario(t, protocoltest.NewNetwork(t, 0, 3, func(o *engine.Options) { o.Parameters.RetentionRounds = 128 }))
	s.runRounds(2)
	s.FullNodes[0].Kill()
	var lostTime time.Duration
	for index := 0; s.Now() < s.window+s.getMaxDelay()+lostTime+4*interval; index++ {
		s.runRounds(3)
		s.FullNodes[(index+1)%3].Kill()
		s.run(time.Second)
		s.restart(s.FullNodes[index%3])
		lostTime += 2 * time.Second
	}
	require.Greater(t, s.signer.Checkpoint.Round.Number, round.Number(128))
	knownbug.ExpectFailure(t, "P701", func(t testing.TB) { require.Greater(t, getOldestRound(s.Publisher), round.Number(1)) })
}

func TestRoundInAClosedGapDoesNotStayPending(t *testing.T) {
	s := newScenario(t)
	previous := s.commitGap()
	s.runRounds(graceRounds + 1)
	late := s.releaseAfter(previous)
	delete(s.releaseTimes, late.Number)
	s.runRounds(2)
	variant := getVariant(s.Members[0], late)
	require.NotZero(t, variant.SampledAt)
	require.True(t, health.HasProblem(s.Members[0].Machine.CollectProblems(), health.RoundsGivenUp.Code))
	knownbug.ExpectFailure(t, "H724", func(t testing.TB) {
		require.True(t, variant.IsAccepted || variant.IsSuperseded, "round %d is sampled, and has no final verdict", late.Number)
	})
}
