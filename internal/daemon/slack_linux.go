package daemon

import (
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
