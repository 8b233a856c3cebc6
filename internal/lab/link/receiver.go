package link

import (
	"container/heap"
	"net"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/net/udp"
)

const (
	// maxPropagatingCount bounds the packets that have not reached the downlink.
	maxPropagatingCount = 1 << 16
	// maxDrainCount bounds the datagrams read before due packets are delivered.
	maxDrainCount    = 1024
	maxDatagramBytes = 1 << 16
)

type packet struct {
	// dueAt is the arrival at the downlink, and then the delivery.
	dueAt time.Duration
	// sequence keeps packets with equal dueAt in order.
	sequence                   uint64
	source                     *net.UDPAddr
	partition, destinationPort uint16
	length                     int
	payload                    [maxPayloadBytes]byte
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
	// coalescer delays deliveries as the product's own socket would.
	coalescer          udp.Coalescer
	earliestDeliveryAt time.Time
	// drainedAt is when the socket was last found empty.
	drainedAt time.Time
	datagrams []ipv4.Message
}

func newDatagramBuffers() []ipv4.Message {
	datagrams := make([]ipv4.Message, udp.BatchLength)
	for index := range datagrams {
		datagrams[index] = ipv4.Message{Buffers: [][]byte{make([]byte, maxDatagramBytes)}}
	}
	return datagrams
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
			c.RecordLag(now - due.dueAt)
			packetPool.Put(due)
		}
		if messageCount > 0 {
			r.coalescer.CountPackets(messageCount)
			return messageCount, nil
		}
		c.RecordLag(0)
		if err := c.waitForPackets(); err != nil {
			return 0, err
		}
	}
}

// waitForPackets returns when a datagram arrived or a packet is due.
func (c *Conn) waitForPackets() error {
	if err := c.socket.Wait(c.scheduleWait()); err != nil {
		return err
	}
	now := time.Now()
	isDrained, err := c.drainSocket()
	if isDrained {
		c.receiver.drainedAt = now
		c.shapeDownlink(now.Sub(c.epoch))
	}
	return err
}

// scheduleWait returns the time of the next delivery, or the zero time, and
// whether a datagram that is still unread could have a packet that is due earlier.
func (c *Conn) scheduleWait() (deliverAt time.Time, isWatching bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.receiver
	if readAt := r.coalescer.ScheduleRead(time.Now()); !readAt.IsZero() {
		r.earliestDeliveryAt = readAt
	}
	switch {
	case len(r.queued) > 0:
		deliverAt = c.epoch.Add(r.queued[0].dueAt)
	case len(r.propagating) > 0:
		first := r.propagating[0]
		deliverAt = c.epoch.Add(first.dueAt + access.GetTransmissionTime(first.length+access.OverheadBytes, c.downlink.GetBitsPerSecond()))
	default:
		return time.Time{}, true
	}
	if deliverAt.Before(r.earliestDeliveryAt) {
		deliverAt = r.earliestDeliveryAt
	}
	return deliverAt, !c.hasLargeBuffer || deliverAt.Sub(r.drainedAt) > min(minDelay, c.profile.getDelayFrom(c.profile.Position))
}

// drainSocket reads without blocking and reports whether the socket is empty.
func (c *Conn) drainSocket() (bool, error) {
	datagrams := c.receiver.datagrams
	for range maxDrainCount / len(datagrams) {
		datagramCount, err := c.socket.TryReadBatch(datagrams)
		now := time.Now()
		for index, datagram := range datagrams[:datagramCount] {
			// With the kernel's time, a process that is scheduled late does not queue its packets as one burst.
			receivedAt := now.Sub(c.epoch) - max(0, now.Sub(c.socket.GetArrivalTime(index)))
			c.addDatagram(datagram.Buffers[0][:datagram.N], datagram.Addr.(*net.UDPAddr), receivedAt)
		}
		if datagramCount < len(datagrams) {
			return true, err
		}
	}
	return false, nil
}

func (c *Conn) addDatagram(datagram []byte, source *net.UDPAddr, receivedAt time.Duration) {
	header, isValid := parseHeader(datagram)
	if !isValid {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &c.receiver
	if c.hasVirtualAddresses {
		source = net.UDPAddrFromAddrPort(netip.AddrPortFrom(embedSocket(publicPrefix, source.AddrPort()), header.sourcePort))
	}
	delay := c.profile.getDelayFrom(header.position)
	for hold, payload := range iteratePackets(datagram) {
		if len(r.propagating) >= maxPropagatingCount {
			c.downlink.counters.QueueDropCount++
			continue
		}
		r.sequence++
		added := packetPool.Get().(*packet)
		added.dueAt, added.sequence, added.source, added.partition = receivedAt+hold+delay, r.sequence, source, header.partition
		added.destinationPort, added.length = header.destinationPort, copy(added.payload[:], payload)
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
		isPartitioned := c.profile.Partition != 0 && arrived.partition != 0 && c.profile.Partition != arrived.partition
		if isPartitioned || !c.router.admitsInbound(arrived.dueAt, arrived.source.AddrPort(), arrived.destinationPort) {
			c.downlink.counters.BlockedCount++
		} else {
			arrived.dueAt, isAdmitted = c.downlink.shapePacket(&c.profile, arrived.dueAt, arrived.length)
		}
		if isAdmitted {
			index := sort.Search(len(r.queued), func(index int) bool { return r.queued[index].dueAt > arrived.dueAt })
			r.queued = slices.Insert(r.queued, index, arrived)
		} else {
			packetPool.Put(arrived)
		}
	}
}
