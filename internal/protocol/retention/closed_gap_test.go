package retention_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestPublisherRequestsNoAttestationsForARoundInAClosedGap(t *testing.T) {
	s := newScenario(t)
	previous := s.commitGap()
	s.runRounds(graceRounds + 1)
	requests := protocoltest.CollectSent[*wire.AttestationRequest](s.Publisher)
	late := s.releaseAfter(previous)
	delete(s.releaseTimes, late.Number)
	s.runRounds(2)
	require.NotZero(t, getVariant(s.Members[0], late).SampledAt)
	require.Empty(t, *requests)
}

func TestMemberRarelyPollsForTheSealOfARoundInAClosedGap(t *testing.T) {
	s := newScenario(t)
	previous := s.commitGap()
	s.runRounds(graceRounds + 1)
	late := s.releaseAfter(previous)
	delete(s.releaseTimes, late.Number)
	polls := protocoltest.CollectSent[*wire.SealRequest](s.Members[0])
	s.runRounds(2)
	require.NotZero(t, getVariant(s.Members[0], late).SampledAt)
	require.Empty(t, *polls)
}
