//go:build !unix

package daemon

import "time"

func readCPUTime() (cpuTime time.Duration, isReported bool) { return 0, false }
