package confirmation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// Peers evict such rounds from memory, and then answer only backfill's requests.
func TestOvertakenAndSupersededRoundsAreLeftToBackfill(t *testing.T) {
	network := protocoltest.NewNetwork(t, 7, 2)
	publisher, member := network.NewSigner(network.Publisher), network.Members[0]
	publisher.ReleaseCertified()
	var superseded *round.Header
	for range 3 {
		superseded = publisher.SignRound(1).Header
	}
	publisher.Restart(publisher.Store)
	publisher.WaitForTerm()
	overtaken, newest := publisher.SignRound(1).Header, publisher.SignRound(1).Header
	activations := protocoltest.CollectNotices[core.RoundActivated](member)
	for _, header := range []*round.Header{newest, overtaken, superseded} {
		member.Inject(core.MessageReceived{Peer: network.FullNodes[0].ID, Message: &wire.HeaderPush{Header: header.Encode()}})
		network.Run(10 * time.Millisecond)
	}
	require.Len(t, *activations, 1)
	require.Equal(t, newest.ID, (*activations)[0].Header.ID)
}

func TestRoundLearnedShortlyBeforeTheNextIsLeftToBackfill(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	member := network.Members[0]
	network.Run(10 * time.Second)
	member.Shutdown()
	_, err := network.Release(1)
	require.NoError(t, err)
	network.Run(protocoltest.Interval * 3 / 4)
	activations := protocoltest.CollectNotices[core.RoundActivated](member)
	member.Start()
	require.True(t, network.RunUntil(3*time.Second, func() bool { return member.HasAccepted(network.GetNewestID()) }))
	require.Empty(t, *activations)
}
