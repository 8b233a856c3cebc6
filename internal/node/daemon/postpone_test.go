package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPostponedCollectionKeepsTheHeapGoal(t *testing.T) {
	defer debug.SetMemoryLimit(initialMemoryLimit)
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	runtime.GC()
	goalBytes := readHeapGoal()
	for range 10 {
		postponeCollection()
	}
	percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(percent)
	require.EqualValues(t, -1, int64(percent[0].Value.Uint64()))
	require.InEpsilon(t, goalBytes, readHeapGoal(), 0.1)
}
