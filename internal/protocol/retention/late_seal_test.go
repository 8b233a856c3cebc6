package retention_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestRoundWithAWithheldSealStaysForAWindowFromItsAcceptance(t *testing.T) {
	network := newNetwork(t)
	var isWithheld atomic.Bool
	for _, node := range network.Nodes[1:] {
		filterMessages(node, func(received core.MessageReceived) wire.Message {
			if _, isSeal := received.Message.(*wire.Seals); isSeal && isWithheld.Load() {
				return nil
			}
			return received.Message
		})
	}
	s := startScenario(t, network)
	isWithheld.Store(true)
	header := s.runRounds(1)
	s.runRounds(windowRounds - 3)
	for _, voter := range s.listVoters() {
		require.False(t, voter.HasAccepted(header.ID))
	}
	isWithheld.Store(false)
	s.forgeSeal(header)
	require.True(t, s.Members[0].HasAccepted(header.ID))
	s.runRounds(windowRounds - 3)
	knownbug.ExpectFailure(t, "L725", func(t testing.TB) { require.LessOrEqual(t, getOldestRound(s.Members[0]), header.Number) })
}
