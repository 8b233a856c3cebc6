package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestPublishersWithEmptyDisksContinueTheNamespaceIndex(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	s, err := newSimulation(resolvePlan(t, readScenario(t, "index")), Options{WorkerCount: 1})
	require.NoError(t, err)
	var newest *checkpoint.Checkpoint
	addDefect(s.nodes[scenario.PublisherIndex], func(_ *protocol.Machine, event core.CheckpointLearned) { newest = event.Proof.Checkpoint })
	result, err := s.run(t.Context())
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
	require.Empty(t, result.Report.SkippedEvents)
	require.GreaterOrEqual(t, len(result.History.Terms), 3)
	require.GreaterOrEqual(t, len(newest.Index), 3)
	var last round.Number
	for _, span := range newest.Index {
		require.Equal(t, last+1, span.First)
		last = span.Last
	}
}
