package sealing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// After an outage, consecutive requests name different rounds, so the second is no repeat of the first.
func TestStarvedMemberAnswersARequestForOtherRounds(t *testing.T) {
	n := startNetwork(t, 24, 1)
	starved, idle := n.Members[0], n.Members[1]
	protocoltest.SetSocketLag(starved, new(150*time.Millisecond))
	protocoltest.RestartWithDisk(starved, starved.Store)
	n.Run(protocoltest.Interval)
	protocoltest.KillAll(n.Members[6:]...)
	first := n.publisher.Release(1)
	n.Run(protocoltest.Interval)
	second := n.publisher.Release(1)
	n.Run(protocoltest.Interval)
	publisherKey := n.Publisher.Machine.Config.PublisherPrivateKey
	n.Publisher.Kill() // Only this test sends requests from now on.
	n.Run(2 * protocoltest.Interval)

	isAnswered := func(member *engine.Node, header *round.Header) bool {
		sent := protocoltest.CollectSent[*wire.Attestations](member)
		request := seal.Request{Nonce: uint64(member.Index)<<32 + header.Number, ChainHeight: second.Number, Rounds: []round.ID{header.ID}}
		message := &wire.AttestationRequest{Request: request.Sign(n.GetParameters(), publisherKey)}
		member.Inject(core.MessageReceived{Peer: n.FullNodes[0].ID, Message: message})
		n.Run(protocoltest.Interval / 3)
		return slices.ContainsFunc(*sent, func(attestations *wire.Attestations) bool { return attestations.Round == header.Number })
	}
	require.True(t, isAnswered(starved, first))
	isSecondAnswered := isAnswered(starved, second)
	require.True(t, isAnswered(idle, first))
	require.True(t, isAnswered(idle, second))
	require.True(t, isSecondAnswered, "the starved member dropped the second request")
}
