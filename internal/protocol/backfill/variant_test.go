package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// measureBackfill returns the virtual time in which a new member obtains 105 rounds, of which
// variantCount old ones have a second header whose columns no node stores.
func measureBackfill(t *testing.T, variantCount int) time.Duration {
	network := protocoltest.NewNetwork(t, 24, 1)
	network.PreloadAll(100, 8)
	for _, header := range network.Headers[len(network.Headers)-variantCount:] {
		variant, err := network.BuildRound(header.GetParentID(), 8, header.ReleasedAt.Add(time.Second))
		require.NoError(t, err)
		network.StoreColumns(variant, round.ColumnSet{}, network.Nodes...)
	}
	network.PreloadAll(5, 8)
	network.Run(time.Second)
	return network.WaitForCustody(10*time.Minute, network.StartMember(24))
}

func TestUnobtainableVariantsDoNotDoubleTheTimeOfABackfill(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	require.Less(t, measureBackfill(t, 10), 2*measureBackfill(t, 0))
}
