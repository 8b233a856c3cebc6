package devnet

import "syscall"

const stopSignal = syscall.SIGTERM

// newProcessAttributes keeps a terminal's SIGINT away from the nodes, which the
// devnet stops itself, and stops them if the devnet is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: stopSignal}
}
