package udp

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writePollMilliseconds bounds how late a blocked write notices Close or its deadline.
const writePollMilliseconds = 20

// WriteTo implements net.PacketConn.
func (s *Socket) WriteTo(payload []byte, address net.Addr) (int, error) {
	udpAddress, isUDP := address.(*net.UDPAddr)
	if !isUDP {
		return 0, fmt.Errorf("address %s is a %T, expected *net.UDPAddr", address, address)
	}
	payloadBytes, _, err := s.WriteMsgUDP(payload, nil, udpAddress)
	return payloadBytes, err
}

// WriteMsgUDP sends one datagram with control messages, and waits while the
// kernel's send buffer is full.
func (s *Socket) WriteMsgUDP(payload, control []byte, address *net.UDPAddr) (payloadBytes, controlBytes int, err error) {
	for err = s.send(payload, control, address); errors.Is(err, unix.EAGAIN); err = s.send(payload, control, address) {
		if err = s.waitUntilWritable(); err != nil {
			break
		}
	}
	if err != nil {
		return 0, 0, &net.OpError{Op: "write", Net: "udp", Source: s.localAddress, Addr: address, Err: err}
	}
	return len(payload), len(control), nil
}

func (s *Socket) send(payload, control []byte, address *net.UDPAddr) error {
	return s.useDescriptor("sendmsg", func() error {
		var destination socketAddress
		var vector unix.Iovec
		header := newHeader(&destination, destination.encode(address), &vector, payload, control)
		if _, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, s.fd, uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT); errno != 0 {
			return errno
		}
		return nil
	})
}

// waitUntilWritable may return early. It blocks a thread, so one goroutine calls poll at a time.
func (s *Socket) waitUntilWritable() error {
	s.pollMutex.Lock()
	defer s.pollMutex.Unlock()
	if deadline := s.writeDeadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
		return os.ErrDeadlineExceeded
	}
	return s.useDescriptor("poll", func() error {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLOUT}}, writePollMilliseconds); !errors.Is(err, unix.EINTR) {
			return err
		}
		return nil
	})
}
