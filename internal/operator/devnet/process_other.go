//go:build !linux && !windows

package devnet

import "syscall"

const stopSignal = syscall.SIGTERM

// newProcessAttributes keeps a terminal's SIGINT away from the nodes, which the
// devnet stops itself.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
