package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
)

func TestRecentRoundDoesNotWaitForRequestedOldRounds(t *testing.T) {
	const oldRoundCount = 70
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(oldRoundCount, 48)
	member := network.StartMember(8)
	network.Run(3 * time.Second) // It stores the headers.
	member.Shutdown()
	network.RunRounds(4, 48)
	member.Start()
	recent := network.Headers[oldRoundCount].ID
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool {
		for number := range round.Number(oldRoundCount - 5) {
			member.Inject(backfill.VerdictRequested{Number: number + 1})
		}
		return protocoltest.ListStoredColumns(member, recent).Contains(custody.GetColumns(member.ID, 8))
	}))
}
