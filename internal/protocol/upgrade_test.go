package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestMemberKeepsServingAPeerOfALaterVersion(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.Run(5 * time.Second)
	member, newer := network.Members[0], network.FullNodes[0]
	connection := member.Machine.Peers.Get(newer.ID)
	require.NotNil(t, connection)
	laterConfiguration, err := round.HeaderFields{NetworkID: network.GetParameters().NetworkID, Term: round.Term{Configuration: 5}}.Sign(newer.Key)
	require.NoError(t, err)
	for _, unreadable := range [][]byte{{200, 1, 2, 3}, laterConfiguration.Encode()} {
		for _, message := range []wire.Message{
			&wire.Unknown{Type: 254}, &wire.ColumnResult{Status: 99}, &wire.HeaderPush{Header: unreadable},
			&wire.EquivocationEvidence{FirstHeader: unreadable, SecondHeader: unreadable}, &wire.CertificatePush{Certificate: unreadable},
		} {
			member.Inject(core.MessageReceived{Peer: newer.ID, Message: message})
		}
	}
	network.RunRounds(1, 2)
	require.True(t, member.Machine.Peers.IsOpen(connection))
	require.True(t, member.HasAccepted(network.GetNewestID()))
}
