package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// On busy cores, the duration of a backfill is its CPU time divided by the spare share of those cores. So
// this bounds the work, which journal/bugs/bug-p707-backfill-on-busy-cores.md compares between releases.
func TestWipedHubDownloadsEachChunkOnceWithBoundedWork(t *testing.T) {
	t.Parallel()
	const roundCount, rowCount = 12, 6
	network := protocoltest.NewNetwork(t, 20, 2)
	network.PreloadAll(roundCount, rowCount)
	network.Run(protocoltest.Interval)
	hub, chunkCount, messageCount := network.FullNodes[0], 0, 0
	protocoltest.RestartWithDisk(hub, storetest.NewMemory())
	hub.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		switch received.Message.(type) {
		case nil, *wire.Probe:
		case *wire.Chunk:
			chunkCount++
		default:
			messageCount++
		}
	}
	previousCPUTime := hub.Host.Counters.CPUTime
	network.WaitForCustody(2*protocoltest.Interval, hub)
	const columnCount = roundCount * round.ColumnCount
	require.InEpsilon(t, columnCount, chunkCount, 0.05)
	require.Less(t, messageCount, columnCount*5/4)
	require.Less(t, (hub.Host.Counters.CPUTime-previousCPUTime)/roundCount, 300*time.Millisecond, "modeled CPU time per round")
}
