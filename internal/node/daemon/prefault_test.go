package daemon

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefaultLeavesResidentPagesAndRestoresTheCollector(t *testing.T) {
	const percent = 1000 // The heap goal is then at least 40 MiB.
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	debug.FreeOSMemory()
	prefaultAndCollect()
	samples := []metrics.Sample{{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	require.Greater(t, samples[0].Value.Uint64(), uint64(16<<20))
	require.Less(t, samples[0].Value.Uint64(), memberHeapPolicy.limitBytes)
	require.EqualValues(t, percent, samples[1].Value.Uint64())
}
