package retention_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestVotersPollSpreadsItsDialsInALongWindow(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const memberCount, fullCount = 128, 2
	s := startScenario(t, protocoltest.NewNetwork(t, memberCount, fullCount))
	s.signer.WaitForCheckpoint(s.runRounds(2))
	voter := s.Members[0]
	others := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *engine.Node) bool { return node == voter })
	protocoltest.KillAll(others...)
	s.Run(s.window / 200) // A voter polls only after more than a step of uptime.
	voter.Kill()
	s.restart(others...)
	s.run(interval)
	requests := protocoltest.CollectSent[*wire.AgesRequest](voter)
	voter.Start()
	require.True(t, s.RunUntil(2*interval, func() bool { return len(*requests) > 0 }))
	s.run(interval)
	require.Less(t, len(*requests), memberCount-16)
	require.True(t, s.RunUntil(3*time.Minute, func() bool { return len(*requests) == memberCount+fullCount-1 }))
}
