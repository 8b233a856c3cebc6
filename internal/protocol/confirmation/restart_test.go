package confirmation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func TestNodeThatRestartsBelowSupersededRoundsActivatesNewOnes(t *testing.T) {
	network := protocoltest.NewNetwork(t, 7, 2)
	publisher, member := network.NewSigner(network.Publisher), network.Members[0]
	publisher.ReleaseCommitted()
	var superseded []store.Batch
	for range 8 {
		superseded = append(superseded, store.Batch{Header: publisher.SignRound(1).Header})
	}
	publisher.Restart(publisher.Store)
	publisher.ReleaseCommitted()
	require.NoError(t, member.Store.Commit(superseded...))
	protocoltest.RestartWithDisk(member, member.Store)
	network.Run(protocoltest.Interval)
	activations := protocoltest.CollectNotices[core.RoundActivated](member)
	header := publisher.ReleaseCommitted()
	network.Run(time.Second)
	require.Less(t, header.Number, superseded[len(superseded)-1].Header.Number)
	require.Len(t, *activations, 1)
}
