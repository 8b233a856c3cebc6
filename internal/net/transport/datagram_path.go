package transport

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/net/meter"
	"github.com/cobalt-relay/colonnade/internal/net/udp"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// An overloaded process postpones its timeouts by postponementRatio times their lateness.
const (
	postponementRatio = 4
	maxPostponement   = 3 * time.Second
	// They also wait while old packets are unread, which a flood must not prolong forever.
	maxBacklogPostponement = 8 * time.Second
)

// IsDatagramPathEnabled reports whether nodes of this process offer the datagram path.
// COLONNADE_LIVE_TRANSPORT=quic keeps live rounds on the stream. That costs about a fifth more
// CPU and is slower under loss (journal/decisions/datagram-path.md). Set it behind a firewall
// that passes only QUIC, to avoid the delay of each session's fallback.
func IsDatagramPathEnabled() bool { return os.Getenv("COLONNADE_LIVE_TRANSPORT") != "quic" }

// lagSource is a socket with a udp.LagMeter.
type lagSource interface {
	TakeLag() time.Duration
	IsBacklogged() bool
}

// datagramPath drives a datagram.Endpoint on the transport's socket. Packets are read
// on QUIC's goroutine, and written on the one that flushes.
type datagramPath struct {
	writer          *udp.BurstWriter
	origin          time.Time
	isFlushExplicit bool
	socketLag       lagSource
	// meter counts every packet of the socket, also those of QUIC.
	meter meter.Meter

	// mutex guards the fields below and every datagramSession. It is locked before Transport.mutex.
	mutex    sync.Mutex
	endpoint datagram.Endpoint
	// untrustedEndpoint has the peers that are not known as members. Anyone can report losses and delays
	// at will, so theirs must not reach the estimates and the window that the members' connections share.
	untrustedEndpoint datagram.Endpoint
	// sessions is keyed by the connection ID of received packets.
	sessions map[uint32]*datagramSession
	received datagram.Packet
	// burst holds the encrypted packets to burstSession that are not yet written.
	burst        udp.Burst
	burstSession *datagramSession
	// The packets in burst are numbered from firstBurstNumber to lastBurstNumber.
	firstBurstNumber, lastBurstNumber uint32
	// timer expires at timerAt, or is stopped if that is 0.
	timer   timerfd.Timer
	timerAt time.Duration
	// isTimerPostponed is set while timer gives the socket time to be read.
	isTimerPostponed bool
	// hasNewEvents is set if a message was queued for the driver since the last flush.
	hasNewEvents bool
}

func newDatagramPath(socket net.PacketConn, isFlushExplicit bool) *datagramPath {
	p := &datagramPath{writer: udp.NewBurstWriter(socket), origin: time.Now(), isFlushExplicit: isFlushExplicit, sessions: map[uint32]*datagramSession{}}
	if p.socketLag, _ = socket.(lagSource); p.socketLag == nil {
		p.socketLag = &udp.LagMeter{}
	}
	p.timer = timerfd.New(p.handleTimer)
	return p
}

// Flush writes the datagrams of earlier actions, and the acknowledgments of earlier
// events. It never blocks. See Options.IsFlushExplicit.
func (t *Transport) Flush() {
	path := t.endpoint.datagrams
	path.mutex.Lock()
	defer path.mutex.Unlock()
	path.flushLocked()
}

// TakeSocketLag returns the longest time for which a packet has waited in the socket since the previous call.
func (t *Transport) TakeSocketLag() time.Duration { return t.endpoint.datagrams.socketLag.TakeLag() }

// SetStarved tells whether the node is short of CPU time. It then probes silent peers less often, and for longer.
func (t *Transport) SetStarved(isStarved bool) {
	t.isStarved.Store(isStarved)
	path := t.endpoint.datagrams
	path.mutex.Lock()
	defer path.mutex.Unlock()
	path.endpoint.IsStarved, path.untrustedEndpoint.IsStarved = isStarved, isStarved
}

func (p *datagramPath) getCounters() datagram.Counters {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.endpoint.Counters.Add(p.untrustedEndpoint.Counters)
}

// receivePackets handles those of messages that are authentic packets of a session.
// Nothing answers the others.
func (p *datagramPath) receivePackets(messages []ipv4.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, hadNewEvents := time.Since(p.origin), p.hasNewEvents
	for index := range messages {
		message := &messages[index]
		encrypted := message.Buffers[0][:message.N]
		id, ok := datagram.ParseConnectionID(encrypted)
		s := p.sessions[id]
		if !ok || s == nil {
			p.endpoint.CountOtherPacket(message.N)
			continue
		}
		if !s.isStarted {
			s.holdEarlyPacket(encrypted)
			continue
		}
		err := s.decrypter.DecryptPacket(encrypted, &p.received)
		if err == nil {
			s.receivePacket(now, &p.received, message.OOB[:message.NN])
		} else if errors.Is(err, datagram.ErrViolation) {
			s.HandleFailure(err)
		}
	}
	// The driver flushes after the new events, and its replies then carry the
	// acknowledgments. If it has not done so by the next read, they leave without.
	if isDeferred := p.isFlushExplicit && p.hasNewEvents && !hadNewEvents; !isDeferred {
		p.flushLocked()
	}
}

func (p *datagramPath) flushLocked() {
	now := time.Since(p.origin)
	p.endpoint.Flush(now)
	p.untrustedEndpoint.Flush(now)
	p.writeBurst()
	p.hasNewEvents = false
	deadline, ok := p.endpoint.GetDeadline()
	if other, hasOther := p.untrustedEndpoint.GetDeadline(); hasOther && (!ok || other < deadline) {
		deadline, ok = other, true
	}
	switch {
	case p.isTimerPostponed || deadline == p.timerAt:
	case ok:
		p.timerAt = deadline
		p.timer.Reset(deadline - now)
	default:
		p.timerAt = 0
		p.timer.Stop()
	}
}

func (p *datagramPath) handleTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Since(p.origin)
	if p.socketLag.IsBacklogged() && now-p.timerAt < maxBacklogPostponement {
		p.isTimerPostponed = true
		p.timer.Reset(core.OverloadLag)
		return
	}
	// A late timer means that the process was busy, so the awaited packets may be unread.
	p.isTimerPostponed = !p.isTimerPostponed && now-p.timerAt > udp.MaxReadInterval
	if p.isTimerPostponed {
		p.timer.Reset(getPostponement(now - p.timerAt))
		return
	}
	p.timerAt = 0
	p.endpoint.HandleDeadlines(now)
	p.untrustedEndpoint.HandleDeadlines(now)
	p.flushLocked()
}

// getPostponement returns the time that the socket gets to be read after a timer was late
// by lateness. A process that is short of CPU time would otherwise spend it on timeouts.
func getPostponement(lateness time.Duration) time.Duration {
	if lateness <= core.OverloadLag {
		return udp.MaxReadInterval
	}
	return min(postponementRatio*lateness, maxPostponement)
}

// addPacket encrypts packet into the current burst, or into a new one if it cannot extend that.
func (p *datagramPath) addPacket(s *datagramSession, packet *datagram.Packet) {
	burst, packetBytes := &p.burst, packet.CountBytes()
	if s != p.burstSession || packetBytes > burst.SegmentBytes {
		p.writeBurst()
		p.burstSession, burst.SegmentBytes, p.firstBurstNumber = s, packetBytes, packet.Number
	}
	burst.Payload, p.lastBurstNumber = s.encrypter.EncryptPacket(burst.Payload, packet), packet.Number
	if packetBytes < burst.SegmentBytes || len(burst.Payload) >= s.segmentation.getMaxPacketCount()*burst.SegmentBytes {
		p.writeBurst()
	}
}

// writeBurst sends only to an address that QUIC has validated, so a forged source address redirects nothing.
func (p *datagramPath) writeBurst() {
	if s := p.burstSession; s != nil {
		p.burst.Address, p.burst.Control = s.session.connection.quic.RemoteAddr().(*net.UDPAddr), s.sourceControl
		p.writer.WriteBurst(p.burst)
		p.meter.CountSent(len(p.burst.Payload), p.burst.SegmentBytes, p.burst.Address)
		s.segmentation.recordWrite(p.firstBurstNumber, p.lastBurstNumber)
		p.burstSession, p.burst.Payload = nil, p.burst.Payload[:0]
	}
}
