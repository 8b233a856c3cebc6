package simulator

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	collapsePeriod = 500 * time.Millisecond
	// minHeapMappingBytes excludes thread stacks and the runtime's small tables.
	minHeapMappingBytes = 16 << 20
)

// keepHeapInHugePages periodically asks the kernel to back the process's large
// anonymous mappings with huge pages. It returns only if it cannot list them.
// A kernel that declines only leaves the simulation slower.
func keepHeapInHugePages() {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	for range time.Tick(collapsePeriod) {
		mappings, err := process.ProcMaps()
		if err != nil {
			return
		}
		for _, mapping := range mappings {
			if length := mapping.EndAddr - mapping.StartAddr; mapping.Inode == 0 && mapping.Perms.Write && length >= minHeapMappingBytes {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, length, unix.MADV_COLLAPSE)
			}
		}
	}
}
