package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestScanReachesTheOldestRoundsBeforeTheSkippedNumbers(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	member := network.Members[0]
	forged, err := network.BuildRound(round.ID{Number: 100_000}, 0, engine.StartTime)
	require.NoError(t, err)
	network.StoreColumns(forged, round.ColumnSet{}, member)
	var firstRounds []round.Number
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			run, _ := action.(core.RunJob)
			if job, isScan := run.Job.(interface{ GetFirstRound() uint64 }); isScan {
				firstRounds = append(firstRounds, job.GetFirstRound())
			}
		}
	}
	network.Run(time.Second)
	require.Contains(t, firstRounds[:5], round.Number(1))
}
