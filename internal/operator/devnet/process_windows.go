package devnet

import "syscall"

// stopSignal is the only signal that Windows can send to another process.
const stopSignal = syscall.SIGKILL

// newProcessAttributes keeps a console's Ctrl-C away from the nodes, which the
// devnet stops itself.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}
