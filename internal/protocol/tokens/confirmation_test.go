package tokens_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// The publisher and the full-custody node are cut off between the votes and the proof.
func TestChangeIsNotConfirmedWhileNoOrdinaryMemberHasItsProof(t *testing.T) {
	h := startNetwork(t)
	protocoltest.OnFirstSend[*wire.CheckpointPush](h.Node, func() { protocoltest.SetPartition(1, h.network.Members...) })
	err := h.applyChange(h.newCreation("rollup"))
	require.True(t, errors.Is(err, tokens.ErrNotCommitted) || errors.Is(err, tokens.ErrNotReady), err)

	protocoltest.SetPartition(0, h.network.Members...)
	h.network.Run(time.Minute)
	h.waitUntilReady()
	h.createTokens("rollup")
}
