package timeslice

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

var openEvent = sync.OnceValues(func() (syscall.RawConn, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "eventfd").SyscallConn()
})

// waitForPoll signals an eventfd and waits until the runtime sees it. The runtime is
// edge-triggered, so the counter needs no read. The write is a raw system call,
// because an ordinary one makes the runtime's monitor thread poll every 20 µs.
func waitForPoll() {
	event, err := openEvent()
	if err != nil {
		return
	}
	isSignaled := false
	_ = event.Read(func(fd uintptr) (isDone bool) {
		if isSignaled {
			return true
		}
		increment := uint64(1)
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		isSignaled = true
		return errno != 0
	})
}
