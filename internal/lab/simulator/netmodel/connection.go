package netmodel

import (
	"cmp"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/net/shaper"
)

const (
	// DialTimeout is how long a handshake waits for a silent peer.
	DialTimeout = 5 * time.Second
	// clientDialTimeout replaces it at a client, as in the transport.
	clientDialTimeout = 8 * time.Second
	// IdleTimeout is how long a connection waits for a silent peer. It and the
	// periods below are the upper bounds of the transport's, which checks every 5 s.
	IdleTimeout     = 45 * time.Second
	keepAlivePeriod = 30 * time.Second
	// filteredKeepAlivePeriod applies to a client, and behind NAT.
	filteredKeepAlivePeriod                    = 20 * time.Second
	relayedKeepAlivePeriod, relayedIdleTimeout = 10 * time.Second, 15 * time.Second
)

// handshakeFlights are the sizes of the alternating flights of a handshake: TLS
// with an X25519 key share, then libp2p's identify and stream negotiation. The
// listener is connected after the third flight and the dialer after the fourth.
var handshakeFlights = [...]int{1200, 1200, 1400, 1000}

// handshakeFlight is the payload of a flight: its index in handshakeFlights.
type handshakeFlight int

type connectionState uint8

const (
	// stateUnknown is a listener's end before its first packet.
	stateUnknown connectionState = iota
	stateHandshake
	stateOpen
	stateClosed
)

// endpoint is one end of a connection. Only its host modifies it.
type endpoint struct {
	// These fields are fixed by dialConnection; the peer's host may read them.
	host *Host
	peer *endpoint
	hop
	isRelayed bool
	address   int32
	dialedAt  time.Duration

	state connectionState
	// isDialed is set if the process awaits the result of a dial, and isAnnounced
	// once it has been told of this connection.
	isDialed, isAnnounced, isUnflushed, isInbound bool
	// isRefused is set on the listener's end if a connection limit closed it.
	isRefused bool
	// isStreamHeard is set by each QUIC packet, and cleared by ProbeStream.
	isStreamHeard    bool
	timerAt, heardAt time.Duration
	// Until isValidated, the shaper may send allowanceBytes on an inbound connection.
	isValidated    bool
	allowanceBytes int32
	// datagrams is nil unless the connection is open and has a datagram path.
	datagrams *datagramDriver
	sender
	receiver
}

func dialConnection(dialer, listener, relay *Host) {
	ends := new([2]endpoint)
	for index, host := range []*Host{dialer, listener} {
		stream := &streamEntry{}
		end := &ends[index]
		end.host, end.peer, end.address, end.dialedAt, end.timerAt = host, &ends[1-index], host.address, dialer.now, never
		end.sender, end.isRelayed = newSender(stream), relay != nil
		end.peer.receiver = receiver{lastDelivered: stream, ackAt: never}
	}
	ends[0].hop, ends[1].hop = dialer.getHop(cmp.Or(relay, listener)), listener.getHop(cmp.Or(relay, dialer))
	ends[0].startHandshake()
	ends[0].queueFlight(0)
}

func (h *Host) getDialTimeout() time.Duration {
	if h.PeerClass == ClassClient {
		return clientDialTimeout
	}
	return DialTimeout
}

func (e *endpoint) startHandshake() {
	host := e.host
	e.state, e.heardAt = stateHandshake, host.now
	host.endpoints[e.peer.host] = e
	delete(host.refusers, e.peer.host)
	host.Counters.HandshakeCount++
	host.UseCPU(host.Costs.Handshake)
	host.addTimer(host.now+host.getDialTimeout(), timer{endpoint: e, isIdle: true})
}

// acceptConnection reports whether the listener takes a new connection. Of two
// between the same hosts, both sides keep the one that was dialed later.
func (e *endpoint) acceptConnection() bool {
	if existing := e.host.endpoints[e.peer.host]; existing != nil {
		if existing.dialedAt > e.dialedAt || existing.dialedAt == e.dialedAt && e.host.Index < e.peer.host.Index {
			return false
		}
		e.isDialed, existing.isDialed = existing.isDialed && existing.state == stateHandshake, false
		existing.closeEndpoint()
	}
	class := e.peer.host.PeerClass
	limit := e.host.InboundLimits[class]
	if class == ClassClient && e.host.clientLimit > 0 {
		limit = min(limit, e.host.clientLimit)
	}
	if limit > 0 && e.host.inboundCounts[class] >= limit {
		e.host.Counters.RefusedCount++
		e.isRefused = true
		if host := e.host; class == ClassClient {
			host.After(0, func() { host.handler.HandleRefusal(packetOverheadBytes + handshakeFlights[0]) })
		}
		e.sendClose()
		e.state = stateClosed
		return false
	}
	e.isInbound = true
	e.host.inboundCounts[class]++
	e.startHandshake()
	return true
}

func (e *endpoint) queueFlight(flight handshakeFlight) {
	e.queueMessage(Message{Payload: flight, Bytes: handshakeFlights[flight]})
}

func (e *endpoint) receiveFlight(flight handshakeFlight, readyAt time.Duration) {
	if flight == 1 || flight == 2 {
		e.discardSentData()
	}
	if int(flight)+1 < len(handshakeFlights) {
		e.queueFlight(flight + 1)
	}
	if int(flight)+2 >= len(handshakeFlights) {
		e.state, e.isValidated = stateOpen, true
		e.connectDatagrams()
		e.host.inbox.push(readyAt, notification{kind: notifyConnected, endpoint: e})
	}
}

func (e *endpoint) receivePacket(received *packet, readyAt time.Duration) {
	if !e.isValidated {
		e.allowanceBytes += shaper.AmplificationRatio * int32(received.bytes)
	}
	switch {
	case received.datagram != nil:
		e.receiveDatagram(received.datagram, readyAt)
	case e.state == stateUnknown && (received.isClose || !e.acceptConnection()):
	case received.isClose:
		if received.isRefusal && e.state == stateHandshake {
			e.host.refusers[e.peer.host] = true
		}
		e.closeEndpoint()
	case e.state == stateClosed:
		if received.number != 0 {
			e.sendClose()
		}
	case e.isDuplicate(received.number):
	default:
		e.heardAt, e.isStreamHeard = e.host.now, true
		if e.state == stateOpen || received.data.start >= int64(handshakeFlights[1]) {
			e.host.repeater.RemovePackets(e) // The flights after TLS have short headers.
		} else {
			e.host.repeater.RecordAnswer(e)
		}
		if received.ack.largest != 0 {
			e.receiveAck(&received.ack)
		}
		if received.number != 0 {
			e.recordPacketNumber(received.number)
			e.receiveData(received.data, readyAt)
		}
		e.requestFlush()
	}
}

func (e *endpoint) checkIdleTimeout() {
	silence := e.host.now - e.heardAt
	next, timeout := keepAlivePeriod, IdleTimeout
	if e.isRelayed {
		next, timeout = relayedKeepAlivePeriod, relayedIdleTimeout
	} else if e.host.Link.NAT != access.NATNone || e.host.PeerClass == ClassClient {
		next = filteredKeepAlivePeriod
	}
	switch {
	case e.state == stateHandshake && silence >= e.host.getDialTimeout(), silence >= timeout:
		e.closeEndpoint()
		return
	case e.state == stateHandshake:
		next = e.host.getDialTimeout()
	case silence >= next && e.datagrams != nil:
		next = timeout
		e.datagrams.SendPing()
	case silence >= next:
		next = timeout
		e.sendAckEliciting(byteRange{})
		e.armTimer(never)
	}
	e.host.addTimer(e.heardAt+next, timer{endpoint: e, isIdle: true})
}

// sendClose sends a CONNECTION_CLOSE frame or a stateless reset.
func (e *endpoint) sendClose() {
	e.host.enterUplink(e, packet{isClose: true, isRefusal: e.isRefused, bytes: packetOverheadBytes + ackFrameBytes})
}

func (e *endpoint) closeAndNotifyPeer() {
	e.sendClose()
	e.closeEndpoint()
}

func (e *endpoint) closeEndpoint() {
	e.host.repeater.RemovePackets(e)
	switch {
	case e.state == stateClosed:
		return
	case e.state == stateOpen:
		e.host.inbox.push(e.host.now, notification{kind: notifyDisconnected, endpoint: e})
	case e.isDialed:
		e.host.inbox.push(e.host.now, notification{kind: notifyDialFailed, endpoint: e})
	}
	if e.isInbound {
		e.host.inboundCounts[e.peer.host.PeerClass]--
	}
	if e.datagrams != nil {
		e.datagrams.Close()
	}
	e.state, e.datagrams = stateClosed, nil
	delete(e.host.endpoints, e.peer.host)
}
