package netmodel

import "time"

const (
	// networkHeaderBytes is the IPv4 and UDP header size.
	networkHeaderBytes = 28
	// socketBufferPackets bounds the packets that wait for a paused process.
	socketBufferPackets = 2048
)

// Link is a host's access link: a drop-tail queue and a rate in each direction.
type Link struct {
	UplinkBitsPerSecond, DownlinkBitsPerSecond int64
	// QueueDelay is the longest that a packet waits in either queue.
	QueueDelay time.Duration
	// Jitter is the largest extra delay in each direction. It never reorders packets.
	Jitter time.Duration
	// LossProbability applies to each packet in each direction.
	LossProbability float64
}

// packet is one UDP datagram.
type packet struct {
	receiver *endpoint
	data     byteRange
	ack      ackFrame
	// number counts a connection's ack-eliciting packets from 1; others have 0.
	number  uint32
	bytes   uint16
	isClose bool
	// isTunneled is set on the first packet of a burst between two computers.
	isTunneled bool
}

type addressedPacket struct {
	timed[packet]
	hostIndex int32
}

// direction is the state of one direction of a link.
type direction struct {
	// freeAt is when the queue becomes empty, and lastExitAt when the last packet leaves.
	freeAt, lastExitAt time.Duration
	// lastEnterAt keeps packets in order when their CPU work ends out of order.
	lastEnterAt time.Duration
}

// shapePacket returns when a packet that enters a direction at enterAt leaves
// it, or false if it is dropped or lost.
func (h *Host) shapePacket(d *direction, counters *DirectionCounters, bitsPerSecond int64, enterAt time.Duration, bytes uint16) (time.Duration, bool) {
	enterAt = max(enterAt, d.lastEnterAt)
	d.lastEnterAt = enterAt
	if d.freeAt-enterAt > h.Link.QueueDelay {
		counters.DropCount++
		return 0, false
	}
	linkBytes := int64(bytes) + networkHeaderBytes
	d.freeAt = max(d.freeAt, enterAt) + time.Duration(linkBytes*8*int64(time.Second)/bitsPerSecond)
	if h.Link.LossProbability > 0 && h.random.Float64() < h.Link.LossProbability {
		return 0, false
	}
	exitAt := d.freeAt
	if h.Link.Jitter > 0 {
		exitAt += time.Duration(h.random.Int64N(int64(h.Link.Jitter)))
	}
	d.lastExitAt = max(d.lastExitAt, exitAt)
	counters.Bytes += linkBytes
	return d.lastExitAt, true
}

// enterUplink passes a packet of sender through the uplink and across the network.
func (h *Host) enterUplink(sender *endpoint, sent packet) {
	enterAt := h.writeSocket(sender, &sent)
	exitAt, isSent := h.shapePacket(&h.uplink, &h.Counters.Uplink, h.Link.UplinkBitsPerSecond, enterAt, sent.bytes)
	if !isSent || h.network.partitions[h.Index] != h.network.partitions[sender.peerIndex] || sender.address != h.address {
		return
	}
	sent.receiver = sender.peer
	outbox := &h.worker.outboxes[h.network.parity][sender.peerComputerIndex%shardCount]
	*outbox = append(*outbox, addressedPacket{timed[packet]{at: exitAt + sender.delay, order: h.allocateOrder(), value: sent}, sender.peerIndex})
	h.worker.nextTime = min(h.worker.nextTime, exitAt+sender.delay)
}

func (h *Host) enterDownlink(received packet) {
	if h.handler == nil || received.receiver.address != h.address || h.isPaused && h.socket.countEntries() >= socketBufferPackets {
		return
	}
	enterAt := h.now
	if received.isTunneled {
		enterAt = h.Computer.passTunnel(&h.Computer.tunnelReceiver, h.now)
	}
	if exitAt, isReceived := h.shapePacket(&h.downlink, &h.Counters.Downlink, h.Link.DownlinkBitsPerSecond, enterAt, received.bytes); isReceived {
		h.socket.push(exitAt, received)
	}
}
