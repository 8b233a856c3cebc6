package udp

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Socket is a net.PacketConn with the optional methods by which quic-go reads
// and writes bursts. It is safe for concurrent use.
type Socket struct {
	LagMeter
	file          *os.File
	rawFile       syscall.RawConn
	fd            uintptr
	poller        *poller
	localAddress  net.Addr
	writeDeadline atomic.Pointer[time.Time]
	pollMutex     sync.Mutex
	// closeMutex guards isClosed, and is read-locked during each use of fd.
	closeMutex sync.RWMutex
	isClosed   bool

	// readMutex guards the fields below, and is held during a wait.
	readMutex sync.Mutex
	coalescer Coalescer
	batch     receiveBatch
	// isDrained is set if the last read left no datagram in the socket.
	isDrained bool
}

// Listen binds a socket to address. A wildcard address is dual-stack.
func Listen(address *net.UDPAddr) (*Socket, error) {
	conn, err := net.ListenUDP("udp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	fd, err := duplicateDescriptor(conn)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, err)
	}
	// NewFile does not register a blocking descriptor. Every call passes MSG_DONTWAIT.
	err = unix.SetNonblock(fd, false)
	s := &Socket{file: os.NewFile(uintptr(fd), "udp"), fd: uintptr(fd), localAddress: conn.LocalAddr()}
	if err == nil {
		s.rawFile, err = s.file.SyscallConn()
	}
	if err == nil {
		err = s.SetOption(unix.SO_TIMESTAMP, 1)
	}
	if err == nil {
		s.poller, err = openPoller(fd)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen on %s: %w", address, err), s.file.Close())
	}
	return s, nil
}

func duplicateDescriptor(conn *net.UDPConn) (duplicate int, err error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlError := rawConn.Control(func(fd uintptr) { duplicate, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlError, err)
}

// useDescriptor runs call while the descriptor cannot be closed and reused.
// syscall.RawConn.Control would do the same, but moves call and its variables to the heap.
func (s *Socket) useDescriptor(name string, call func() error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed {
		return net.ErrClosed
	}
	return os.NewSyscallError(name, call())
}

// SetOption sets an integer option of level SOL_SOCKET.
func (s *Socket) SetOption(option, value int) error {
	return s.useDescriptor("setsockopt", func() error { return unix.SetsockoptInt(int(s.fd), unix.SOL_SOCKET, option, value) })
}

// GetOption returns an integer option of level SOL_SOCKET.
func (s *Socket) GetOption(option int) (value int, err error) {
	err = s.useDescriptor("getsockopt", func() (err error) {
		value, err = unix.GetsockoptInt(int(s.fd), unix.SOL_SOCKET, option)
		return err
	})
	return value, err
}

// SetReadBuffer sets the size of the kernel's receive buffer.
func (s *Socket) SetReadBuffer(bytes int) error { return s.SetOption(unix.SO_RCVBUF, bytes) }

// SetWriteBuffer sets the size of the kernel's send buffer.
func (s *Socket) SetWriteBuffer(bytes int) error { return s.SetOption(unix.SO_SNDBUF, bytes) }

// SyscallConn returns the socket, for setting options.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.rawFile, nil }

// LocalAddr implements net.PacketConn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// SetReadDeadline implements net.PacketConn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	return s.poller.file.SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.PacketConn. The deadline ends only a write that has to wait.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline.Store(&deadline)
	return nil
}

// SetDeadline implements net.PacketConn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

// Close implements net.PacketConn.
func (s *Socket) Close() error {
	err := s.poller.close()
	if errors.Is(err, net.ErrClosed) {
		return err
	}
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	s.isClosed = true
	return errors.Join(err, s.file.Close())
}
