package netmodel

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/net/udp"
)

// SocketCosts are the CPU times of a transport, the kernel and the Go runtime.
type SocketCosts struct {
	// Burst is the cost of one write to the socket, and SentPacket that of each packet in it.
	Burst, SentPacket time.Duration
	// Read is the cost of waking up to read the socket, and ReceivedPacket that of each packet read.
	Read, ReceivedPacket time.Duration
}

// TransportCosts are the CPU times of QUIC and of the datagram path.
type TransportCosts struct {
	SocketCosts
	// Handshake is the cost of one side of a handshake.
	Handshake time.Duration
	// Datagram replaces these costs for writes and reads that have no QUIC packet.
	Datagram SocketCosts
}

// HostOptions describe a host's hardware. Link may be changed between runs.
type HostOptions struct {
	Link Link
	// Computer runs the host. If it is nil, AddHost adds one with CoreCount cores.
	Computer  *Computer
	CoreCount int
	// IsSingleThreaded limits the process to one core at a time.
	IsSingleThreaded bool
	Costs            TransportCosts
	// GetLane, if not nil, offers the datagram path. It returns the lane of a message's
	// payload, or false for the stream.
	GetLane func(payload any) (datagram.Lane, bool)
	// PeerClass is the class under which other hosts count this host's connections.
	PeerClass PeerClass
	// InboundLimits bounds accepted connections by the dialer's class; 0 is no bound.
	InboundLimits [peerClassCount]int
}

// PeerClass selects one of a listener's connection limits.
type PeerClass int

// The peer classes.
const (
	ClassMember PeerClass = iota
	ClassClient
	peerClassCount
)

// Handler is the process on a host. Calls are never nested. HandleConnected and
// HandleDisconnected alternate for each peer, with its messages in between.
type Handler interface {
	HandleConnected(peer *Host, roundTrip time.Duration)
	HandleDisconnected(peer *Host)
	HandleDialFailed(peer *Host)
	// HandleMessage receives a message and the time at which Send queued it.
	HandleMessage(peer *Host, message Message, queuedAt time.Duration)
	// HandleSent reports that the last byte of a message with ReportsSent set
	// has passed the congestion controller.
	HandleSent(peer *Host)
	HandleLinkSample(datagram.LinkSample)
	// HandleRefusal reports the bytes of a client's connection that InboundLimits have refused.
	HandleRefusal(receivedBytes int)
}

// Message is one unit on a connection's stream or datagram path.
type Message struct {
	Payload     any
	Bytes       int
	ReportsSent bool
	// PacingRate is that of datagram.Message.
	PacingRate int64
}

// DirectionCounters count what passed one direction of a link, headers included,
// and the packets that found its queue full.
type DirectionCounters struct{ Bytes, DropCount int64 }

// Counters are a host's totals over all its processes.
type Counters struct {
	Uplink, Downlink DirectionCounters
	// RetransmissionCount counts packets declared lost or resent as a probe.
	RetransmissionCount int64
	HandshakeCount      int64
	// RefusedCount counts connections refused because of InboundLimits.
	RefusedCount int64
	CPUTime      time.Duration
}

// Host is an access link and at most one process behind it.
type Host struct {
	HostOptions
	Index    int
	Counters Counters

	network  *Network
	worker   *worker
	random   *rand.Rand
	now      time.Duration
	sequence uint64
	address  int32
	// slot is the index among the hosts of Computer.
	slot int

	link     access.Link
	arrivals eventHeap[packet]
	process
}

// process is the state that Stop discards.
type process struct {
	handler       Handler
	isPaused      bool
	endpoints     map[*Host]*endpoint
	unflushed     []*endpoint
	inboundCounts [peerClassCount]int
	// clientLimit, unless it is 0, lowers InboundLimits for ClassClient.
	clientLimit int
	// refusers holds the hosts that closed this one's last dial because of a limit.
	refusers map[*Host]bool
	timers   eventHeap[timer]
	// relayedDials has the start of each dial that waits for a relay.
	relayedDials map[*Host]time.Duration
	// relayIdleAt is when the packets that this host forwards have left its queue.
	relayIdleAt time.Duration
	// socket holds the packets in the downlink's queue and the socket buffer.
	socket eventFIFO[packet]
	// nextReadAt is the earliest time of the socket's next read.
	nextReadAt time.Duration
	coalescer  udp.Coalescer
	burst      burst
	datagrams  datagramPath
	shaper     streamShaper
	repeater   clientRepeater
	// onlyThread is used if IsSingleThreaded.
	onlyThread thread
	inbox      eventFIFO[notification]
}

// timer is a callback of the process, or else a timer of a connection or of the datagram path.
type timer struct {
	callback           func()
	endpoint           *endpoint
	isIdle, isDatagram bool
}

type notificationKind uint8

const (
	notifyConnected notificationKind = iota
	notifyDisconnected
	notifyDialFailed
	notifyMessage
	notifySent
)

type notification struct {
	kind     notificationKind
	endpoint *endpoint
	entry    *streamEntry
}

// Now returns the host's current virtual time.
func (h *Host) Now() time.Duration { return h.now }

// Start starts a process on a stopped host.
func (h *Host) Start(handler Handler) {
	h.process = process{handler: handler, endpoints: map[*Host]*endpoint{}, relayedDials: map[*Host]time.Duration{}}
	h.refusers = map[*Host]bool{}
}

// Stop ends the process silently and cancels its timers. A later process
// answers packets of the old connections with stateless resets.
func (h *Host) Stop() {
	for _, endpoint := range h.endpoints {
		endpoint.state, endpoint.datagrams = stateClosed, nil
	}
	h.process = process{}
}

// CloseConnections closes every connection, as a process does when it shuts down.
func (h *Host) CloseConnections() {
	byPeerIndex := func(a, b *endpoint) int { return a.peer.host.Index - b.peer.host.Index }
	for _, endpoint := range slices.SortedFunc(maps.Values(h.endpoints), byPeerIndex) {
		endpoint.closeAndNotifyPeer()
	}
}

// SetPaused freezes or resumes the process. While it is frozen, packets collect
// in the socket buffer and its timers wait.
func (h *Host) SetPaused(isPaused bool) { h.isPaused = isPaused }

// SetPartition puts the host on one side of a network partition. Packets pass
// only between hosts on the same side, which is 0 at first. Call it between runs.
func (h *Host) SetPartition(side int) { h.network.partitions[h.Index] = int32(side) }

// ChangeAddress makes every packet of the existing connections undeliverable.
func (h *Host) ChangeAddress() { h.address++ }

// SetClientLimit bounds the client connections that the process accepts from now on.
func (h *Host) SetClientLimit(limit int) { h.clientLimit = limit }

// WasRefusedBy reports whether the last dial of peer met its connection limit.
func (h *Host) WasRefusedBy(peer *Host) bool { return h.refusers[peer] }

// CountConnections returns the number of connections, handshakes included.
func (h *Host) CountConnections() int { return len(h.endpoints) }

// After calls callback once delay has passed, unless the process stops first.
func (h *Host) After(delay time.Duration, callback func()) {
	h.addTimer(h.now+max(0, delay), timer{callback: callback})
}

// UseCPU occupies the first core to become free for cost, and returns the time
// at which that work ends.
func (h *Host) UseCPU(cost time.Duration) time.Duration {
	cost = time.Duration(float64(cost) * h.Computer.options.Slowdown)
	h.Counters.CPUTime += cost
	endsAt := h.Computer.useCore(h.now, cost)
	if h.IsSingleThreaded {
		return h.onlyThread.serializeWork(h.now, cost, endsAt)
	}
	return endsAt
}

// Dial connects to peer. HandleConnected or HandleDialFailed follows, unless
// HandleConnected was already called.
func (h *Host) Dial(peer *Host) {
	if h.endpoints[peer] == nil && peer.Link.NAT != access.NATNone {
		h.StartRendezvous(peer, func(relay *Host) { h.startDial(peer, relay) })
	} else {
		h.startDial(peer, nil)
	}
}

// startDial connects through relay, unless that is nil.
func (h *Host) startDial(peer, relay *Host) {
	if h.endpoints[peer] == nil {
		dialConnection(h, peer, relay)
	}
	h.endpoints[peer].isDialed = true
}

// Send queues message, or drops it if peer is not connected. A backlog of
// more than 4 MiB closes the connection.
func (h *Host) Send(peer *Host, message Message) {
	switch endpoint := h.endpoints[peer]; {
	case endpoint == nil || !endpoint.isAnnounced:
	case endpoint.lastQueued.end-endpoint.sentOffset > maxUnsentBytes:
		endpoint.closeAndNotifyPeer()
	case !endpoint.sendDatagram(message):
		endpoint.queueMessage(message)
	}
}

// Disconnect closes the connection to peer and discards unsent messages.
func (h *Host) Disconnect(peer *Host) {
	if endpoint := h.endpoints[peer]; endpoint != nil && endpoint.isAnnounced {
		endpoint.closeAndNotifyPeer()
	}
}

func (h *Host) allocateOrder() uint64 {
	h.sequence++
	return h.sequence<<20 | uint64(h.Index)
}

func (h *Host) addTimer(at time.Duration, value timer) {
	h.timers.push(timed[timer]{at: at, order: h.allocateOrder(), value: value})
}

func (h *Host) getNextTime() time.Duration {
	if h.isPaused {
		return h.arrivals.getNextTime()
	}
	return max(h.now, min(h.arrivals.getNextTime(), h.getReadTime(), h.inbox.getNextTime(), h.timers.getNextTime()))
}

// runEvents runs the events due before end and returns the time of the next.
func (h *Host) runEvents(end time.Duration) time.Duration {
	for {
		next := h.getNextTime()
		if next >= end {
			return next
		}
		h.now = next
		h.worker.eventCount++
		switch {
		case h.arrivals.getNextTime() <= next:
			h.enterDownlink(h.arrivals.pop())
			continue
		case h.getReadTime() <= next:
			h.readSocket()
		case h.inbox.getNextTime() <= next:
			h.deliverNotification(h.inbox.pop())
		default:
			h.runTimer(h.timers.pop())
		}
		h.flushEndpoints()
	}
}

func (h *Host) runTimer(expired timer) {
	switch {
	case expired.callback != nil:
		expired.callback()
	case expired.isDatagram:
		h.handleDatagramTimer()
	case expired.endpoint.state == stateClosed:
	case expired.isIdle:
		expired.endpoint.checkIdleTimeout()
	default:
		expired.endpoint.handleTimer()
	}
}

func (h *Host) deliverNotification(n notification) {
	peer := n.endpoint.peer.host
	switch n.kind {
	case notifyConnected:
		n.endpoint.isAnnounced = true
		delete(h.relayedDials, peer)
		h.handler.HandleConnected(peer, n.endpoint.roundTrip.minimum)
	case notifyDisconnected:
		h.handler.HandleDisconnected(peer)
	case notifyDialFailed:
		h.handler.HandleDialFailed(peer)
	case notifyMessage:
		message := n.entry.Message
		n.entry.Payload = nil
		h.handler.HandleMessage(peer, message, n.entry.queuedAt)
	case notifySent:
		h.handler.HandleSent(peer)
	}
}

// flushEndpoints sends what the last event queued, so that its messages to one
// peer share packets, and one ACK covers all packets of a read.
func (h *Host) flushEndpoints() {
	for _, endpoint := range h.unflushed {
		endpoint.isUnflushed = false
		endpoint.sendPackets()
	}
	h.unflushed = h.unflushed[:0]
	if h.inbox.getNextTime() > h.now+flushWindow {
		h.flushDatagrams()
	}
}
