package udp

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
)

// poller is an epoll instance with a socket and a timer. Only the instance is
// registered with the runtime, so the socket's events can be switched off. A
// timerfd also expires once and on time, while a runtime timer is rounded to
// milliseconds and wakes the runtime's monitor thread too.
type poller struct {
	file    *os.File
	rawFile syscall.RawConn
	timerFD int
	// isWatching is set while the socket's readability ends a wait.
	isWatching bool
	isTimerSet bool
	// request is the wait in progress, and onReady is p.handleReadiness. A closure would be allocated for each wait.
	request waitRequest
	onReady func(epollFD uintptr) bool
}

// waitRequest holds the arguments and the progress of poller.wait.
type waitRequest struct {
	socketFD            uintptr
	until               time.Time
	isWatching, isArmed bool
	errno               syscall.Errno
}

func openPoller(socketFD int) (*poller, error) {
	epollFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(epollFD, true) // NewFile registers only a non-blocking descriptor.
	p := &poller{file: os.NewFile(uintptr(epollFD), "epoll")}
	p.onReady = p.handleReadiness
	if err == nil {
		p.rawFile, err = p.file.SyscallConn()
	}
	if err == nil {
		p.timerFD, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	}
	if err != nil {
		return nil, errors.Join(err, p.file.Close())
	}
	if err := errors.Join(
		unix.EpollCtl(epollFD, unix.EPOLL_CTL_ADD, p.timerFD, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(epollFD, unix.EPOLL_CTL_ADD, socketFD, &unix.EpollEvent{}),
	); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), p.close())
	}
	return p, nil
}

// wait returns at until unless that is zero, or once socketFD is readable if
// isWatching. It is not safe for concurrent use.
func (p *poller) wait(socketFD uintptr, until time.Time, isWatching bool) error {
	p.request = waitRequest{socketFD: socketFD, until: until, isWatching: isWatching}
	err := p.rawFile.Read(p.onReady)
	if p.request.errno != 0 {
		return os.NewSyscallError("arm epoll", p.request.errno)
	}
	return convertWaitError(err)
}

// handleReadiness arms p.request at its first call, and reports whether that wait is over.
func (p *poller) handleReadiness(epollFD uintptr) bool {
	r := &p.request
	if r.isArmed {
		return true
	}
	r.isArmed = true
	r.errno = p.watchSocket(epollFD, r.socketFD, r.isWatching)
	if r.errno == 0 {
		r.errno = p.setTimer(r.until)
	}
	// The runtime is edge-triggered, and has just discarded earlier edges.
	return r.errno != 0 || r.isWatching && hasEvents(epollFD)
}

func (p *poller) watchSocket(epollFD, socketFD uintptr, isWatching bool) (errno syscall.Errno) {
	if isWatching == p.isWatching {
		return 0
	}
	var event unix.EpollEvent
	p.isWatching = isWatching
	if isWatching {
		event.Events = unix.EPOLLIN
	}
	_, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_CTL, epollFD, unix.EPOLL_CTL_MOD, socketFD, uintptr(unsafe.Pointer(&event)), 0, 0)
	return errno
}

// setTimer also clears an earlier expiry.
func (p *poller) setTimer(until time.Time) (errno syscall.Errno) {
	if until.IsZero() && !p.isTimerSet {
		return 0
	}
	var delay time.Duration
	p.isTimerSet = !until.IsZero()
	if p.isTimerSet {
		delay = max(1, time.Until(until))
	}
	return timerfd.SetTime(uintptr(p.timerFD), delay)
}

func hasEvents(epollFD uintptr) bool {
	var event unix.EpollEvent
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epollFD, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	return errno != 0 || eventCount > 0
}

// close interrupts a wait. File.Close returns after that wait, so timerFD is unused by then.
func (p *poller) close() error {
	if err := p.file.Close(); err != nil {
		return net.ErrClosed
	}
	return unix.Close(p.timerFD)
}

// checkDeadline fails if the read deadline has passed or the poller is closed.
func (p *poller) checkDeadline() error {
	return convertWaitError(p.rawFile.Read(func(uintptr) bool { return true }))
}

func convertWaitError(err error) error {
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return net.ErrClosed
	}
	return err
}
