package udp

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// maxBacklogBytes holds 16 ms at 1 Gbit/s. A default kernel's send buffer holds 3 ms.
const maxBacklogBytes = 2 << 20

// Burst is consecutive datagrams to one address.
type Burst struct {
	// Payload holds the datagrams. All but the last have SegmentBytes, and that has no more.
	Payload      []byte
	SegmentBytes int
	Address      *net.UDPAddr
	// Control holds control messages for each datagram.
	Control []byte
}

type messageWriter interface {
	WriteMsgUDP(payload, control []byte, address *net.UDPAddr) (int, int, error)
}

// nonBlockingWriter fails with EAGAIN where a messageWriter would wait.
type nonBlockingWriter interface {
	send(payload, control []byte, address *net.UDPAddr) error
}

// BurstWriter writes each burst with one system call where the kernel can segment it.
// Like a router, it reports no drop.
type BurstWriter struct {
	conn                 net.PacketConn
	isSegmentationBroken atomic.Bool

	// mutex guards backlog, the bursts that wait for the kernel's send buffer. A
	// goroutine writes them while there are any.
	mutex        sync.Mutex
	backlog      []Burst
	backlogBytes int
}

// NewBurstWriter returns a writer for conn. Closing conn discards its backlog.
func NewBurstWriter(conn net.PacketConn) *BurstWriter {
	w := &BurstWriter{conn: conn}
	_, hasControlMessages := conn.(messageWriter)
	w.isSegmentationBroken.Store(!isSegmentationSupported || !hasControlMessages)
	return w
}

// WriteBurst does not retain burst's slices. It never blocks on a Linux Socket.
func (w *BurstWriter) WriteBurst(burst Burst) {
	socket, isNonBlocking := w.conn.(nonBlockingWriter)
	if !isNonBlocking {
		w.writeSegments(burst, w.writeBlocking)
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.backlog) == 0 {
		burst.Payload = w.writeSegments(burst, socket.send)
	}
	if len(burst.Payload) == 0 || w.backlogBytes+len(burst.Payload) > maxBacklogBytes {
		return
	}
	burst.Payload, burst.Control = bytes.Clone(burst.Payload), bytes.Clone(burst.Control)
	w.backlog, w.backlogBytes = append(w.backlog, burst), w.backlogBytes+len(burst.Payload)
	if len(w.backlog) == 1 {
		go w.writeBacklog()
	}
}

func (w *BurstWriter) writeBacklog() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.backlog) > 0 {
		burst := w.backlog[0]
		w.mutex.Unlock()
		w.writeSegments(burst, w.writeBlocking)
		w.mutex.Lock()
		w.backlog[0] = Burst{}
		w.backlog, w.backlogBytes = w.backlog[1:], w.backlogBytes-len(burst.Payload)
	}
}

// writeSegments returns the datagrams that were not written because of EAGAIN.
func (w *BurstWriter) writeSegments(burst Burst, write func(payload, control []byte, address *net.UDPAddr) error) (unwritten []byte) {
	isSegmented := len(burst.Payload) > burst.SegmentBytes && !w.isSegmentationBroken.Load()
	if isSegmented {
		err := write(burst.Payload, appendSegmentSize(slices.Clip(burst.Control), burst.SegmentBytes), burst.Address)
		switch {
		case err == nil:
			return nil
		case errors.Is(err, syscall.EAGAIN):
			return burst.Payload
		case errors.Is(err, syscall.EIO): // The interface has no checksum offload.
			w.isSegmentationBroken.Store(true)
		}
	}
	for unwritten = burst.Payload; len(unwritten) > 0; {
		segment := unwritten[:min(len(unwritten), burst.SegmentBytes)]
		if errors.Is(write(segment, burst.Control, burst.Address), syscall.EAGAIN) {
			break
		}
		unwritten = unwritten[len(segment):]
	}
	return unwritten
}

func (w *BurstWriter) writeBlocking(payload, control []byte, address *net.UDPAddr) (err error) {
	if writer, hasControlMessages := w.conn.(messageWriter); hasControlMessages {
		_, _, err = writer.WriteMsgUDP(payload, control, address)
	} else {
		_, err = w.conn.WriteTo(payload, address)
	}
	return err
}
