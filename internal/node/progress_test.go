package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestRoundsAboveARewoundChainAreNoLag(t *testing.T) {
	var observed observations
	getHeader := func(number round.Number) *round.Header { return &round.Header{ID: round.ID{Number: number}} }
	abandoned := []core.Event{core.RoundSampled{Header: getHeader(70)}, core.HeaderVerified{Header: getHeader(71)}}
	for _, notice := range abandoned {
		observed.recordProgress(notice, 0, 71)
	}
	for _, notice := range append([]core.Event{core.ChainRewound{Header: getHeader(5)}, core.RoundAccepted{Header: getHeader(5)}}, abandoned...) {
		observed.recordProgress(notice, 0, 5)
	}
	require.Zero(t, observed.progress.GetLag(time.Hour, 0))
	require.Zero(t, observed.sealProgress.GetLag(time.Hour, 0))
	observed.recordProgress(core.HeaderVerified{Header: getHeader(6)}, 0, 6)
	require.EqualValues(t, 6, observed.progress.GetLag(time.Hour, 0).Round)
}
