package certification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// Twelve members cover 64 to 111 columns, and 24 cover more. Each admission of members ends a term.
func TestEndOfATermRefusesAWaitingSubmissionOnlyIfMembersCoverTheColumns(t *testing.T) {
	for memberCount, expected := range map[int]error{12: nil, 24: certification.ErrNotDurable} {
		network, publisher := newNetwork(t, memberCount, 1)
		protocoltest.KillAll(network.Members[:memberCount*5/12]...)
		header := publisher.ReleaseCommitted()
		var results []error
		publisher.Inject(certification.DurabilityAwaited{
			Rounds: []round.Number{header.Number}, Timeout: time.Minute,
			OnFinished: func(isDurabilityReduced bool, err error) {
				require.True(t, isDurabilityReduced)
				results = append(results, err)
			},
		})
		network.Run(time.Second)
		require.Empty(t, results)
		publisher.Inject(core.TermEnded{Term: header.Term})
		network.Run(time.Second)
		require.Len(t, results, 1)
		require.ErrorIs(t, results[0], expected)
	}
}
