package simulator

import (
	"os"
	"runtime/debug"

	"github.com/prometheus/procfs"
)

// TuneRuntime trades memory for CPU time in a process that only simulates. Call it
// once. A simulation visits thousands of nodes in turn, so most of its time goes to
// cache and TLB misses and to marking the heap (journal/decisions/simulator-speed.md).
// GOGC and GOMEMLIMIT take precedence.
func TuneRuntime() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(300)
		if memoryBytes, isKnown := readMemoryBytes(); isKnown {
			debug.SetMemoryLimit(memoryBytes / 2)
		}
	}
	go keepHeapInHugePages()
}

func readMemoryBytes() (int64, bool) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	memory, err := fileSystem.Meminfo()
	if err != nil || memory.MemTotalBytes == nil {
		return 0, false
	}
	return int64(*memory.MemTotalBytes), true
}
