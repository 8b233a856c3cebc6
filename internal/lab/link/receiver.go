package link

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

const (
	// maxPropagatingCount bounds the packets that have not reached the downlink.
	maxPropagatingCount = 1 << 16
	// maxDrainCount bounds the datagrams read before due packets are delivered.
	maxDrainCount = 1024
)

type packet struct {
	// dueAt is the arrival at the downlink, and then the delivery.
	dueAt time.Duration
	// sequence keeps packets with equal dueAt in order.
	sequence  uint64
	source    *net.UDPAddr
	partition uint16
	length    int
	payload   [MTU - OverheadBytes]byte
}

var packetPool = sync.Pool{New: func() any { return new(packet) }}

type packetHeap []*packet

func (h packetHeap) Len() int      { return len(h) }
func (h packetHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h packetHeap) Less(i, j int) bool {
	return h[i].dueAt < h[j].dueAt || (h[i].dueAt == h[j].dueAt && h[i].sequence < h[j].sequence)
}
func (h *packetHeap) Push(value any) { *h = append(*h, value.(*packet)) }
func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1] = nil
	*h = (*h)[:len(*h)-1]
	return last
}

// receiver is the state of the goroutine that reads. The Conn has no goroutine of its own.
type receiver struct {
	mutex       sync.Mutex
	propagating packetHeap
	queued      []*packet
	sequence    uint64
	datagram    [1 << 16]byte
	control     [256]byte
}

// ReadFrom implements net.PacketConn.
func (c *Conn) ReadFrom(payload []byte) (int, net.Addr, error) {
	messages := []ipv4.Message{{Buffers: [][]byte{payload}}}
	_, err := c.ReadBatch(messages, 0)
	return messages[0].N, messages[0].Addr, err
}

// ReadMsgUDP reads one packet, without control messages.
func (c *Conn) ReadMsgUDP(payload, _ []byte) (payloadBytes, controlBytes, flags int, source *net.UDPAddr, err error) {
	payloadBytes, address, err := c.ReadFrom(payload)
	source, _ = address.(*net.UDPAddr)
	return payloadBytes, 0, 0, source, err
}

// ReadBatch waits until a packet is due, and returns all due packets that fit in messages.
func (c *Conn) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	r := &c.receiver
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for {
		now := time.Since(c.epoch)
		messageCount := 0
		for ; messageCount < len(messages) && len(r.queued) > 0 && r.queued[0].dueAt <= now; messageCount++ {
			due, message := r.queued[0], &messages[messageCount]
			r.queued[0], r.queued = nil, r.queued[1:]
			message.N, message.NN, message.Addr = copy(message.Buffers[0], due.payload[:due.length]), 0, due.source
			packetPool.Put(due)
		}
		if messageCount > 0 {
			return messageCount, nil
		}
		if err := c.waitForPackets(); err != nil {
			return 0, err
		}
	}
}

// waitForPackets returns when a datagram arrived or a packet is due.
func (c *Conn) waitForPackets() error {
	if err := c.armDeadline(); err != nil {
		return err
	}
	var datagramCount int
	err := c.rawSocket.Read(func(fd uintptr) bool {
		datagramCount = c.drainSocket(int(fd))
		return datagramCount > 0
	})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// Read does not look at the socket if the deadline had already passed.
		err = c.rawSocket.Control(func(fd uintptr) { datagramCount = c.drainSocket(int(fd)) })
	}
	if datagramCount < maxDrainCount {
		c.shapeDownlink(time.Since(c.epoch))
	}
	return err
}

func (c *Conn) armDeadline() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deadline := c.readDeadline
	if !deadline.IsZero() && !time.Now().Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	pending := c.receiver.queued
	if len(pending) == 0 {
		pending = c.receiver.propagating
	}
	if len(pending) > 0 {
		if dueAt := c.epoch.Add(pending[0].dueAt); deadline.IsZero() || dueAt.Before(deadline) {
			deadline = dueAt
		}
	}
	return c.socket.SetReadDeadline(deadline)
}

// drainSocket reads without blocking and returns the number of datagrams.
func (c *Conn) drainSocket(fd int) int {
	r := &c.receiver
	for datagramCount := range maxDrainCount {
		datagramBytes, controlBytes, _, source, err := unix.Recvmsg(fd, r.datagram[:], r.control[:], 0)
		if err != nil {
			return datagramCount
		}
		c.addDatagram(r.datagram[:datagramBytes], toUDPAddress(source), c.getReceiveTime(r.control[:controlBytes]))
	}
	return maxDrainCount
}

// getReceiveTime returns when the kernel received a datagram.
func (c *Conn) getReceiveTime(control []byte) time.Duration {
	now := time.Now()
	var age time.Duration
	if timeval := findControlMessage(control, unix.SOL_SOCKET, unix.SCM_TIMESTAMP); len(timeval) == 16 {
		seconds, microseconds := binary.NativeEndian.Uint64(timeval), binary.NativeEndian.Uint32(timeval[8:])
		age = max(0, now.Sub(time.Unix(int64(seconds), int64(microseconds)*1000)))
	}
	return now.Sub(c.epoch) - age
}

func toUDPAddress(source unix.Sockaddr) *net.UDPAddr {
	switch source := source.(type) {
	case *unix.SockaddrInet4:
		return &net.UDPAddr{IP: source.Addr[:], Port: source.Port}
	case *unix.SockaddrInet6:
		return &net.UDPAddr{IP: source.Addr[:], Port: source.Port}
	default:
		return &net.UDPAddr{}
	}
}

func (c *Conn) addDatagram(datagram []byte, source *net.UDPAddr, receivedAt time.Duration) {
	header, isValid := parseHeader(datagram)
	if !isValid {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.receiver
	getDelay := c.profile.GetDelay
	if getDelay == nil {
		getDelay = GetDelay
	}
	delay := getDelay(header.position, c.profile.Position)
	for hold, payload := range iteratePackets(datagram) {
		if len(r.propagating) >= maxPropagatingCount {
			c.downlink.counters.QueueDropCount++
			continue
		}
		r.sequence++
		added := packetPool.Get().(*packet)
		added.dueAt, added.sequence, added.source, added.partition = receivedAt+hold+delay, r.sequence, source, header.partition
		added.length = copy(added.payload[:], payload)
		heap.Push(&r.propagating, added)
	}
}

// shapeDownlink passes the packets that have arrived by now into the downlink's queue.
func (c *Conn) shapeDownlink(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.receiver
	for len(r.propagating) > 0 && r.propagating[0].dueAt <= now {
		arrived := heap.Pop(&r.propagating).(*packet)
		isAdmitted := false
		if own := c.profile.Partition; own != 0 && arrived.partition != 0 && own != arrived.partition {
			c.downlink.counters.BlockedCount++
		} else {
			arrived.dueAt, isAdmitted = c.downlink.admitPacket(&c.profile, c.profile.DownlinkBitsPerSecond, arrived.dueAt, arrived.length)
		}
		if isAdmitted {
			r.queued = append(r.queued, arrived)
		} else {
			packetPool.Put(arrived)
		}
	}
}
