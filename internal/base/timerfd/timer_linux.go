package timerfd

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelTimer makes raw system calls, because an ordinary one wakes the runtime's monitor thread.
type kernelTimer struct {
	file    *os.File
	rawFile syscall.RawConn
}

func openKernelTimer(callback func()) (Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &kernelTimer{file: os.NewFile(uintptr(fd), "timerfd")}
	if t.rawFile, err = t.file.SyscallConn(); err == nil {
		err = t.file.SetReadDeadline(time.Time{}) // It fails if the runtime could not register fd.
	}
	if err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	go func() {
		for t.rawFile.Read(consumeExpiry) == nil { // It fails only after Close.
			callback()
		}
	}()
	return t, nil
}

// consumeExpiry reports whether the timer has expired since it was last set or read.
func consumeExpiry(fd uintptr) bool {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno == 0
}

// SetTime makes the timerfd fd expire after delay, or never if that is 0. It clears an earlier expiry.
func SetTime(fd uintptr, delay time.Duration) syscall.Errno {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno
}

func (t *kernelTimer) Reset(delay time.Duration) { t.setTime(max(1, delay)) }

func (t *kernelTimer) Stop() { t.setTime(0) }

// setTime does nothing after Close. The system call cannot fail with an open descriptor and delay >= 0.
func (t *kernelTimer) setTime(delay time.Duration) {
	_ = t.rawFile.Control(func(fd uintptr) { _ = SetTime(fd, delay) })
}

func (t *kernelTimer) Close() { _ = t.file.Close() }
