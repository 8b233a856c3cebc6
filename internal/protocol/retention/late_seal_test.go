package retention_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// withholdSeal commits a round whose seal no voter gets while isWithheld is set.
func withholdSeal(t *testing.T) (s *scenario, header *round.Header, isWithheld *atomic.Bool) {
	network, isWithheld := newNetwork(t), &atomic.Bool{}
	for _, node := range network.Nodes[1:] {
		filterMessages(node, func(received core.MessageReceived) wire.Message {
			if _, isSeal := received.Message.(*wire.Seals); isSeal && isWithheld.Load() {
				return nil
			}
			return received.Message
		})
	}
	s = startScenario(t, network)
	isWithheld.Store(true)
	return s, s.runRounds(1), isWithheld
}

func TestRoundWithAWithheldSealStaysForAWindowFromItsAcceptance(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		s, header, isWithheld := withholdSeal(t)
		if isRestarted {
			s.restart(s.listVoters()...)
		}
		s.runRounds(windowRounds - 3)
		for _, voter := range s.listVoters() {
			require.False(t, voter.HasAccepted(header.ID))
			require.True(t, health.HasProblem(voter.Machine.Retention.ListProblems(), health.RoundsNotSealed.Code))
		}
		isWithheld.Store(false)
		s.releaseTimes[header.Number] = s.Now()
		s.forgeSeal(header)
		require.True(t, s.Members[0].HasAccepted(header.ID))
		require.Empty(t, s.Members[0].Machine.Retention.ListProblems())
		s.runRounds(windowRounds - 3)
		require.LessOrEqual(t, getOldestRound(s.Members[0]), header.Number)
		s.runRounds(int(maxDelay/interval) + 2)
		require.Greater(t, getOldestRound(s.Members[0]), header.Number)
	}
}

func TestRoundThatIsNeverAcceptedDelaysExpiryByAtMostAWindow(t *testing.T) {
	s, header, _ := withholdSeal(t)
	s.runRounds(2*windowRounds + int(maxDelay/interval) + 2)
	require.Greater(t, getOldestRound(s.Members[0]), header.Number)
}

func TestRoundWhoseSealIsWithheldBeyondAWindowStaysForAWindowFromItsAcceptance(t *testing.T) {
	s, header, isWithheld := withholdSeal(t)
	s.runRounds(2*windowRounds - 3)
	isWithheld.Store(false)
	s.forgeSeal(header)
	require.True(t, s.Members[0].HasAccepted(header.ID))
	s.runRounds(windowRounds - 2)
	knownbug.ExpectFailure(t, "L725", func(t testing.TB) { require.LessOrEqual(t, getOldestRound(s.Members[0]), header.Number) })
}
