package udp

import (
	"errors"
	"net"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// BatchLength is the largest number of datagrams that one read returns.
const BatchLength = 8

// controlBufferBytes holds a timestamp and the control messages that QUIC requests.
const controlBufferBytes = 192

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	payloadBytes uint32
}

// receiveBatch holds the arguments of recvmmsg.
type receiveBatch struct {
	headers  [BatchLength]messageHeader
	vectors  [BatchLength]unix.Iovec
	sources  [BatchLength]socketAddress
	controls [BatchLength]struct {
		timestamp timestampMessage
		_         [controlBufferBytes - unsafe.Sizeof(timestampMessage{})]byte
	}
	arrivalTimes [BatchLength]time.Time
	// lastAddress is the decoded lastSource.
	lastSource  socketAddress
	lastAddress *net.UDPAddr
}

// decodeSource returns one address for consecutive datagrams of one source, so callers must not modify it.
func (b *receiveBatch) decodeSource(index int) *net.UDPAddr {
	if b.lastAddress == nil || b.sources[index] != b.lastSource {
		b.lastSource, b.lastAddress = b.sources[index], b.sources[index].decode()
	}
	return b.lastAddress
}

// timestampMessage is SCM_TIMESTAMP, which precedes the control messages of IP.
type timestampMessage struct {
	unix.Cmsghdr
	unix.Timeval
}

func (b *receiveBatch) getControlBuffer(index int) []byte {
	return (*[controlBufferBytes]byte)(unsafe.Pointer(&b.controls[index]))[:]
}

// takeTimestamp sets the arrival time of a datagram, and returns its other control messages.
func (b *receiveBatch) takeTimestamp(index int) []byte {
	control, first := b.getControlBuffer(index)[:b.headers[index].Controllen], &b.controls[index].timestamp
	if len(control) < int(unsafe.Sizeof(*first)) || first.Level != unix.SOL_SOCKET || first.Type != unix.SCM_TIMESTAMP {
		b.arrivalTimes[index] = time.Now()
		return control
	}
	b.arrivalTimes[index] = time.Unix(first.Unix())
	return control[unsafe.Sizeof(*first):]
}

// GetArrivalTime returns the wall time at which the kernel received message index of the
// last read. Only the goroutine that reads may call it.
func (s *Socket) GetArrivalTime(index int) time.Time { return s.batch.arrivalTimes[index] }

// ReadFrom implements net.PacketConn.
func (s *Socket) ReadFrom(payload []byte) (int, net.Addr, error) {
	messages := []ipv4.Message{{Buffers: [][]byte{payload}}}
	_, err := s.ReadBatch(messages, 0)
	return messages[0].N, messages[0].Addr, err
}

// ReadMsgUDP reads one datagram and its control messages.
func (s *Socket) ReadMsgUDP(payload, control []byte) (payloadBytes, controlBytes, flags int, source *net.UDPAddr, err error) {
	messages := []ipv4.Message{{Buffers: [][]byte{payload}, OOB: control}}
	_, err = s.ReadBatch(messages, 0)
	source, _ = messages[0].Addr.(*net.UDPAddr)
	return messages[0].N, messages[0].NN, messages[0].Flags, source, err
}

// ReadBatch waits for at least one datagram, as a Coalescer schedules it. It
// fills only the first buffer of each message.
func (s *Socket) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	for {
		if s.isDrained {
			s.RecordLag(0)
			readAt := s.coalescer.ScheduleRead(time.Now())
			if err := s.poller.wait(s.fd, readAt, readAt.IsZero()); err != nil {
				return 0, err
			}
		} else if err := s.poller.checkDeadline(); err != nil {
			return 0, err
		}
		if messageCount, err := s.receive(messages); messageCount > 0 || err != nil {
			s.coalescer.CountPackets(messageCount)
			if messageCount > 0 {
				s.RecordLag(time.Since(s.GetArrivalTime(0)))
			}
			return messageCount, err
		}
	}
}

// TryReadBatch is ReadBatch without waiting, so it may return no datagram.
func (s *Socket) TryReadBatch(messages []ipv4.Message) (int, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	return s.receive(messages)
}

// Wait returns at until unless that is zero, or once a datagram can be read if
// isWatching. It may return early, and fails at the read deadline or on Close.
func (s *Socket) Wait(until time.Time, isWatching bool) error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	return s.poller.wait(s.fd, until, isWatching)
}

func (s *Socket) receive(messages []ipv4.Message) (int, error) {
	b := &s.batch
	messages = messages[:min(len(messages), BatchLength)]
	for index, message := range messages {
		b.headers[index].Msghdr = newHeader(&b.sources[index], unix.SizeofSockaddrInet6, &b.vectors[index],
			message.Buffers[0], b.getControlBuffer(index))
	}
	messageCount := 0
	err := s.useDescriptor("recvmmsg", func() error {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, s.fd, uintptr(unsafe.Pointer(&b.headers)), uintptr(len(messages)), unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 {
			return errno
		}
		messageCount = int(count)
		return nil
	})
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		return 0, err
	}
	for index, header := range b.headers[:messageCount] {
		message := &messages[index]
		message.N, message.Flags, message.Addr = int(header.payloadBytes), int(header.Flags), b.decodeSource(index)
		message.NN = copy(message.OOB, b.takeTimestamp(index))
	}
	s.isDrained = messageCount < len(messages)
	return messageCount, nil
}

// newHeader points vector at payload, and returns a msghdr for both directions.
func newHeader(address *socketAddress, addressBytes uint32, vector *unix.Iovec, payload, control []byte) unix.Msghdr {
	vector.Base = unsafe.SliceData(payload)
	vector.SetLen(len(payload))
	header := unix.Msghdr{Name: (*byte)(unsafe.Pointer(address)), Namelen: addressBytes, Iov: vector, Iovlen: 1, Control: unsafe.SliceData(control)}
	header.SetControllen(len(control))
	return header
}
