package publishing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// The steps are those of publisher_path.go in package protocol.
func TestRoundTakesThePublishersPathInOrder(t *testing.T) {
	network := protocoltest.NewNetwork(t, 24, 1)
	network.Run(time.Millisecond)
	h := newHost(t, network, network.Publisher)
	h.waitForTerm()
	network.Run(protocoltest.Interval / 2)

	// trace holds the types of the publisher's notices and messages, in the order of their first occurrence.
	var trace []string
	addType := func(value any) {
		if name := fmt.Sprintf("%T", value); !slices.Contains(trace, name) {
			trace = append(trace, name)
		}
	}
	observe := h.Observe
	h.Observe = func(step engine.Step) {
		observe(step)
		if received, isMessage := step.Event.(core.MessageReceived); isMessage {
			addType(received.Message)
		}
		for _, action := range step.Actions {
			switch action := action.(type) {
			case core.Notice:
				addType(action.Event)
			case core.Send:
				addType(action.Message)
			default:
				addType(action)
			}
		}
	}
	h.waitForAcknowledgement()

	for _, expected := range [][]string{
		{"core.RoundReleased", "core.SendChunk", "*wire.Attestations", "core.RoundSealed", "*wire.CheckpointProposal"},
		{"core.SendChunk", "*wire.Receipt", "core.RoundSealed"},
		{"*wire.Receipt", "*wire.CertificatePush", "core.RoundCertified", "*wire.CheckpointProposal"},
		{"*wire.CheckpointProposal", "*wire.CheckpointVote", "*wire.CheckpointPush", "core.CheckpointCommitted", "publishing.Acknowledged"},
	} {
		require.Equal(t, expected, slices.DeleteFunc(slices.Clone(trace), func(name string) bool { return !slices.Contains(expected, name) }))
	}
}
