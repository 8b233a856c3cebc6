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
	// Jitter is the largest extra delay of a sent packet. It never reorders the
	// packets of a connection.
	Jitter time.Duration
	// UplinkLoss and DownlinkLoss are the probabilities of losing a packet.
	UplinkLoss, DownlinkLoss float64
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
}

func getSerializationTime(bytes uint16, bitsPerSecond int64) time.Duration {
	return time.Duration((int64(bytes) + networkHeaderBytes) * 8 * int64(time.Second) / bitsPerSecond)
}

func (h *Host) drawLoss(probability float64) bool {
	return probability > 0 && h.random.Float64() < probability
}

// enterUplink passes a packet of sender through the uplink and across the network.
func (h *Host) enterUplink(sender *endpoint, sent packet) {
	sent.receiver = sender.peer
	readyAt := h.UseCPU(h.PacketCPU)
	if h.uplinkFreeAt-readyAt > h.Link.QueueDelay {
		h.Counters.UplinkDropCount++
		return
	}
	h.uplinkFreeAt = max(h.uplinkFreeAt, readyAt) + getSerializationTime(sent.bytes, h.Link.UplinkBitsPerSecond)
	h.Counters.SentBytes += int64(sent.bytes) + networkHeaderBytes
	destination := sent.receiver.host
	if h.drawLoss(h.Link.UplinkLoss) || h.Partition != destination.Partition || sender.address != h.address {
		return
	}
	at := h.uplinkFreeAt + sender.delay
	if h.Link.Jitter > 0 {
		at = max(sender.lastArrivalAt, at+time.Duration(h.random.Int64N(int64(h.Link.Jitter))))
		sender.lastArrivalAt = at
	}
	outbox := &h.worker.outboxes[h.network.parity][destination.Index%shardCount]
	*outbox = append(*outbox, timed[packet]{at: at, order: h.allocateOrder(), value: sent})
	h.worker.nextTime = min(h.worker.nextTime, at)
}

func (h *Host) enterDownlink(received packet) {
	if h.handler == nil || received.receiver.address != h.address || h.drawLoss(h.Link.DownlinkLoss) {
		return
	}
	if h.downlinkFreeAt-h.now > h.Link.QueueDelay || h.isPaused && h.downlink.countEntries() >= socketBufferPackets {
		h.Counters.DownlinkDropCount++
		return
	}
	h.downlinkFreeAt = max(h.downlinkFreeAt, h.now) + getSerializationTime(received.bytes, h.Link.DownlinkBitsPerSecond)
	h.Counters.ReceivedBytes += int64(received.bytes) + networkHeaderBytes
	h.downlink.push(h.downlinkFreeAt, received)
}
