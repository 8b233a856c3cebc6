package daemon

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// setTimerSlack sets the slack of all threads. It fails in a program that is linked with cgo.
func setTimerSlack(slack time.Duration) error {
	_, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
	if errno != 0 {
		return os.NewSyscallError("prctl", errno)
	}
	return nil
}

// readRunDelay returns the total time for which the threads have waited for a core, or 0 if the kernel does not say.
func readRunDelay() (total time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var cpuTime, runDelay time.Duration
		statistics, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		if _, err := fmt.Sscan(string(statistics), &cpuTime, &runDelay); err == nil {
			total += runDelay
		}
	}
	return total
}
