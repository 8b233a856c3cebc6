package netmodel

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
)

// socketBufferPackets bounds the packets that wait for a paused process.
const socketBufferPackets = 2048

// Link describes a host's access link.
type Link = access.Profile

// packet is one UDP datagram.
type packet struct {
	receiver *endpoint
	// datagram is set for a packet of the datagram path, which has no QUIC fields.
	datagram *datagramPacket
	data     byteRange
	ack      ackFrame
	// number counts a connection's ack-eliciting packets from 1; others have 0.
	number  uint32
	bytes   uint16
	isClose bool
	// isRefusal is set on a close that a connection limit caused.
	isRefusal bool
	// isTunneled is set on the first packet of a burst between two computers.
	isTunneled bool
}

type addressedPacket struct {
	timed[packet]
	hostIndex int32
}

// StartLinkSchedule begins Link.Schedule, whose time 0 is the virtual time origin.
func (h *Host) StartLinkSchedule(origin time.Duration) { h.link.Start(origin, h.now) }

// TakePings returns the household's pings since the previous call.
func (h *Host) TakePings() access.Pings { return h.link.TakePings(h.now) }

// shapePacket returns when a packet that enters direction at enterAt leaves
// it, or false if it is dropped or lost.
func shapePacket(direction *access.Direction, counters *DirectionCounters, enterAt time.Duration, bytes uint16) (time.Duration, bool) {
	exitAt, outcome := direction.AdmitPacket(enterAt, int(bytes))
	switch outcome {
	case access.Dropped:
		counters.DropCount++
	case access.Delivered:
		counters.Bytes += int64(bytes) + access.OverheadBytes
	}
	return exitAt, outcome == access.Delivered
}

// hop is the way to the next host: a connection's peer or relay.
type hop struct {
	hostIndex, computerIndex int32
	delay                    time.Duration
}

func (h *Host) getHop(next *Host) hop {
	options := &h.network.options
	return hop{int32(next.Index), int32(next.Computer.index), max(options.MinDelay, options.GetDelay(h.Index, next.Index))}
}

// enterUplink passes a packet of sender through the uplink and across the network.
func (h *Host) enterUplink(sender *endpoint, sent packet) {
	enterAt := h.writeSocket(sender, &sent)
	if sender.isRelayed {
		sent.bytes += relayHeaderBytes
	}
	if sender.address == h.address {
		sent.receiver = sender.peer
	}
	h.sendToHost(sender.hop, enterAt, sent)
}

// sendToHost drops a packet without a receiver after the uplink.
func (h *Host) sendToHost(next hop, enterAt time.Duration, sent packet) {
	exitAt, isSent := shapePacket(&h.link.Uplink, &h.Counters.Uplink, enterAt, sent.bytes)
	if !isSent || h.network.partitions[h.Index] != h.network.partitions[next.hostIndex] || sent.receiver == nil {
		return
	}
	outbox := &h.worker.outboxes[h.network.parity][next.computerIndex%shardCount]
	*outbox = append(*outbox, addressedPacket{timed[packet]{at: exitAt + next.delay, order: h.allocateOrder(), value: sent}, next.hostIndex})
	h.worker.nextTime = min(h.worker.nextTime, exitAt+next.delay)
}

func (h *Host) enterDownlink(received packet) {
	isToOldAddress := received.receiver.host == h && received.receiver.address != h.address
	if h.handler == nil || isToOldAddress || h.isPaused && h.socket.countEntries() >= socketBufferPackets {
		return
	}
	enterAt := h.now
	if received.isTunneled {
		enterAt = h.Computer.passTunnel(&h.Computer.tunnelReceiver, h.now)
	}
	exitAt, isReceived := shapePacket(&h.link.Downlink, &h.Counters.Downlink, enterAt, received.bytes)
	if isReceived {
		h.socket.insertByTime(exitAt, received)
	}
}
