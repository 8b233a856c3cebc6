package netmodel

import "time"

// maxBurstPackets fill quic-go's buffer for segmentation offload.
const maxBurstPackets = 16

// burst is the last write to a socket: packets that one connection sent at once.
type burst struct {
	sender      *endpoint
	startedAt   time.Duration
	packetCount int
	costs       *SocketCosts
}

func (h *Host) getSocketCosts(p *packet) *SocketCosts {
	if p.datagram != nil {
		return &h.Costs.Datagram
	}
	return &h.Costs.SocketCosts
}

// writeSocket charges a packet's CPU time and returns when it reaches the uplink.
func (h *Host) writeSocket(sender *endpoint, sent *packet) time.Duration {
	costs := h.getSocketCosts(sent)
	if h.burst.sender == sender && h.burst.costs == costs && h.burst.startedAt == h.now && h.burst.packetCount < maxBurstPackets {
		h.burst.packetCount++
		return h.UseCPU(costs.SentPacket)
	}
	h.burst = burst{sender: sender, startedAt: h.now, packetCount: 1, costs: costs}
	writtenAt := h.UseCPU(costs.Burst + costs.SentPacket)
	sent.isTunneled = int(sender.computerIndex) != h.Computer.index
	if sent.isTunneled {
		return max(writtenAt, h.Computer.passTunnel(&h.Computer.tunnelSender, h.now))
	}
	return writtenAt
}

func (h *Host) getReadTime() time.Duration { return max(h.socket.getNextTime(), h.nextReadAt) }

// readSocket receives all packets that are due. The next read waits for this
// one's CPU time, and for the product's read coalescing.
func (h *Host) readSocket() {
	readAt, readCost := h.now, time.Duration(0)
	for h.socket.getNextTime() <= h.now {
		received := h.socket.pop()
		costs := h.getSocketCosts(&received)
		if costs.Read > readCost {
			readAt, readCost = h.UseCPU(costs.Read-readCost), costs.Read
		}
		readyAt := max(readAt, h.UseCPU(costs.ReceivedPacket))
		if received.datagram == nil {
			h.datagrams.CountOtherPacket(int(received.bytes))
		}
		if received.receiver.host == h {
			received.receiver.receivePacket(&received, readyAt)
		} else {
			h.forwardPacket(received)
		}
		h.coalescer.CountPackets(1)
	}
	h.nextReadAt = readAt
	if coalescedAt := h.coalescer.ScheduleRead(time.Unix(0, int64(h.now))); !coalescedAt.IsZero() {
		h.nextReadAt = max(readAt, time.Duration(coalescedAt.UnixNano()))
	}
}
