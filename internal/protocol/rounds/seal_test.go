package rounds_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestSealOfAClosedRoundHasOneCommitAtATime(t *testing.T) {
	network := protocoltest.NewNetwork(t, 2, 1)
	network.PreloadAll(1, 1)
	network.Run(protocoltest.Interval)
	member := network.Members[0]
	signed := seal.Sign(network.GetParameters(), member.Key, network.Headers[0].ID, false)
	commits := protocoltest.CollectNotices[core.BatchCommitted](member)
	for attempt := range 2 {
		member.Inject(fetch.Call{Function: func(*fetch.Engine) {
			for range 3 {
				member.Machine.Rounds.AddSeals([]seal.Seal{signed})
			}
		}})
		network.Run(protocoltest.Interval)
		require.Len(t, *commits, attempt+1)
	}
}
