package tokens_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestMissingLogStaysReportedWhilePublishersPassTheTerm(t *testing.T) {
	h := startNetwork(t)
	standby := h.startStandby(operatorSecret)
	h.createTokens("rollup")
	h.network.Run(time.Second)
	protocoltest.KillAll(h.network.Nodes...)
	holder := h.network.Members[0]
	log, err := holder.Store.ReadState("token-log")
	require.NoError(t, err)
	for _, node := range h.network.Nodes {
		require.NoError(t, node.Store.WriteState("token-log", nil))
		node.Start()
	}
	h.openQueue(operatorSecret)
	standby.openQueue(operatorSecret)
	h.network.Run(time.Second)
	isReported := func() bool {
		return slices.Contains(slices.Concat(h.listProblemCodes(), standby.listProblemCodes()), "token_log_missing")
	}
	require.True(t, h.network.RunUntil(failoverTimeout, isReported))
	isHidden := h.network.RunUntil(failoverTimeout, func() bool { return !isReported() })
	require.False(t, isHidden)

	holder.Kill()
	require.NoError(t, holder.Store.WriteState("token-log", log))
	holder.Start()
	require.True(t, h.network.RunUntil(failoverTimeout, func() bool { return !isReported() }))
	require.True(t, h.isReady() || standby.isReady())
}
