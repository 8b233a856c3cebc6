package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// A probe has a peer for each waveCount packets up to these counts, so that one slow peer
	// does not decide it. On the uplink the errors of their round trips must also
	// average out. Many requests would be spread out by a slow uplink.
	uplinkPeerCount, downlinkPeerCount = 24, 6
	// unpacedBytes is a little less than what a QUIC connection sends at once.
	unpacedBytes = 11 << 10
	// An uplink probe leaves in waves, which queue behind each other.
	waveCount   = 4
	waveSpacing = 3 * time.Millisecond
	// probeTimeout bounds a burst beyond its round trip. pingTimeout allows for a deep queue in both directions.
	probeTimeout = time.Second
	pingTimeout  = core.MaxRoundTrip
	// outageDuration without a message from any peer is longer than the pause between two probes of a series.
	outageDuration = 2 * pingTimeout
	// minWitnessCount peers must behave alike to show anything about this node.
	minWitnessCount = 2
	// A record's core.InitialLinkRate is a guess, so such a peer counts as a slow one.
	unmeasuredUplink, unmeasuredDownlink = 1e6, 2e6
	// A peer's share of a burst takes at most peerTime of its link.
	peerTime = burstTime / 3
	// maxHandshakeCount handshakes do not disturb a probe.
	maxHandshakeCount = 2
)

type direction int

const (
	uplink direction = iota
	downlink
)

type probePhase int

const (
	// phasePing finds the peers that respond, and their round trips.
	phasePing probePhase = iota
	phaseBurst
	phaseFinished
)

// probe measures one direction with a burst that is spread over many peers, so
// that neither their links nor one connection's congestion window limit it.
type probe struct {
	context    *core.Context
	id         uint64
	direction  direction
	totalBytes int
	// peerRate is a rate that the peers must exceed together, even if totalBytes needs less.
	peerRate   int64
	onFinished func([]arrival)
	// usesLocalPeers admits the peers on this node's LAN.
	usesLocalPeers bool
	// yieldsToQueue omits the burst if the pings meet a queue.
	yieldsToQueue bool

	// lacksPeers is set if all members together may be too slow for the probe.
	lacksPeers bool
	// isUplinkBlocked is set if no ping, or no part of a queued burst, was answered in time.
	isUplinkBlocked bool
	// handshakeCount is the number of connections that were opened during the probe.
	handshakeCount int
	phase          probePhase
	startedAt      time.Duration
	timer          *core.Timer
	peers          []*probePeer
	segmentBytes   int
	// wasOnline is false if the probe began in an outage, which then explains late pongs.
	wasOnline bool
	// isUplinkClear is set if the peers are silent and another member has answered in time, so only they are cut off.
	isUplinkClear bool
	// delayedCount is the number of pings that met a queue.
	delayedCount int
	arrivals     []arrival
	// others holds the other messages since the last segment, which share the downlink.
	others []arrival
}

type probePeer struct {
	id identity.NodeID
	// number is arrival.peer.
	number int
	// rate is what the peer advertises for the opposite direction.
	rate float64
	// roundTrip is 0 until the peer answers the ping, which took queueingDelay longer.
	roundTrip, queueingDelay time.Duration
	// awaitedCount is the number of segments that have not arrived or been reported.
	awaitedCount int
}

// start pings the peers, and reports whether there are any. onFinished then runs in a later step.
func (p *probe) start() bool {
	p.id, p.startedAt, p.peers = p.context.AllocateID(), p.context.Now, p.choosePeers()
	if len(p.peers) == 0 {
		return false
	}
	for _, peer := range p.peers {
		p.context.Peers.Ping(p.context.Peers.Get(peer.id), func(roundTrip time.Duration) { p.handlePong(peer, roundTrip) })
	}
	p.wasOnline = slices.ContainsFunc(p.context.Peers.List(), func(peer *core.Peer) bool {
		return p.startedAt-peer.HeardAt < outageDuration
	})
	p.timer = p.context.After(pingTimeout, p.sendBurst)
	p.context.After(pingTimeout/2, p.pingControl)
	return true
}

// pingControl pings the member that was heard last, if no peer of the probe has answered.
func (p *probe) pingControl() {
	if p.phase != phasePing || slices.ContainsFunc(p.peers, func(peer *probePeer) bool { return peer.roundTrip > 0 }) {
		return
	}
	var control *core.Peer
	heardAt := p.startedAt
	for _, member := range listMembers(p.context) {
		if member.HeardAt > heardAt && !isLocal(member) && p.findPeer(member.ID, p.id, phasePing) == nil {
			control, heardAt = member, member.HeardAt
		}
	}
	if control != nil {
		timeout := control.RoundTrip + targetQueueingDelay
		p.context.Peers.Ping(control, func(roundTrip time.Duration) { p.isUplinkClear = roundTrip <= timeout })
	}
}

func (p *probe) handlePong(peer *probePeer, roundTrip time.Duration) {
	if p.phase != phasePing {
		return
	}
	peer.roundTrip = p.context.Peers.Get(peer.id).RoundTrip
	peer.queueingDelay = max(0, roundTrip-peer.roundTrip)
	if peer.queueingDelay > burstTime/2 {
		p.delayedCount++
	}
	p.continueWhenAnswered(func(peer *probePeer) bool { return peer.roundTrip > 0 }, p.sendBurst)
}

// hasWitnesses reports whether neither the peers, the downlink nor the CPU explain missing answers.
func (p *probe) hasWitnesses() bool {
	count := 0
	for _, peer := range p.context.Peers.List() {
		if peer.HeardAt > p.context.Now-pingTimeout/2 && !isLocal(peer) {
			count++
		}
	}
	return min(len(p.peers), count) >= minWitnessCount && !p.hasLagged()
}

// hasLagged reports whether this node's own lateness may have distorted the probe's times.
func (p *probe) hasLagged() bool { return p.context.Load.GetLag() > maxBatchDelay }

func (p *probe) isQueued() bool { return 2*p.delayedCount >= len(p.peers) }

// isDisturbed reports whether other traffic or a busy core may have slowed the burst.
func (p *probe) isDisturbed() bool {
	return 4*p.delayedCount > len(p.peers) || p.handshakeCount > maxHandshakeCount || p.hasLagged()
}

// choosePeers draws members in proportion to their rates, until their links together are
// three times as fast as the probe.
func (p *probe) choosePeers() []*probePeer {
	var peers []*probePeer
	ranks := map[*probePeer]float64{}
	for _, peer := range listMembers(p.context) {
		if isLocal(peer) && !p.usesLocalPeers {
			continue
		}
		candidate := &probePeer{id: peer.ID, number: 1 + len(peers), rate: float64(p.getPeerRate(peer))}
		peers, ranks[candidate] = append(peers, candidate), p.context.Random.ExpFloat64()/candidate.rate
		if p.direction == downlink && slices.Contains(p.context.Directory.ListPublishers(), peer.Record) {
			ranks[candidate] = math.Inf(1) // All members would draw it, and no node can replace its uplink.
		}
	}
	slices.SortFunc(peers, func(a, b *probePeer) int { return cmp.Compare(ranks[a], ranks[b]) })
	peerCount := [...]int{uplink: uplinkPeerCount, downlink: downlinkPeerCount}[p.direction]
	segmentCount := max(minSegmentCount, p.totalBytes/packetSegmentBytes)
	peerCount = max(min(peerCount, segmentCount/waveCount), 1+p.totalBytes/unpacedBytes)
	capacityBytes, requiredBytes := 0, max(p.totalBytes, countBytes(p.peerRate, burstTime))
	for index, peer := range peers {
		if index >= peerCount && (capacityBytes >= requiredBytes || index >= segmentCount) {
			return peers[:index]
		}
		capacityBytes += countBytes(int64(peer.rate), peerTime)
	}
	p.lacksPeers = capacityBytes < requiredBytes/2
	return peers
}

// getPeerRate returns the rate of peer's link in the opposite direction.
func (p *probe) getPeerRate(peer *core.Peer) int64 {
	rate, unmeasuredRate := p.context.Directory.GetUplink(peer.Record), int64(unmeasuredUplink)
	if p.direction == uplink {
		rate, unmeasuredRate = p.context.Directory.GetDownlink(peer.Record), unmeasuredDownlink
	}
	if rate == core.InitialLinkRate {
		return unmeasuredRate
	}
	return clampRate(rate)
}

func isLocal(peer *core.Peer) bool { return peer.RoundTrip < datagram.MaxLocalRoundTrip }

// isNetworkLocal reports whether most connected members, and most full-custody nodes among them, are on the LAN.
func isNetworkLocal(context *core.Context) bool {
	memberBalance, fullCustodyBalance := 0, 0
	for _, peer := range context.Peers.List() {
		if peer.Record == nil {
			continue
		}
		vote := -1
		if isLocal(peer) {
			vote = 1
		}
		memberBalance += vote
		if peer.Record.IsFullCustody() {
			fullCustodyBalance += vote
		}
	}
	return memberBalance >= 0 && fullCustodyBalance >= 0
}

func listMembers(context *core.Context) []*core.Peer {
	members := slices.DeleteFunc(slices.Clone(context.Peers.List()), func(peer *core.Peer) bool {
		return peer.Record == nil || peer.IsSuspect || peer.IsRelayed || peer.BusyUntil > context.Now
	})
	isConstrained := func(peer *core.Peer) bool { return context.IsConstrained(peer.Record) }
	if others := slices.DeleteFunc(slices.Clone(members), isConstrained); len(others) > 0 {
		return others
	}
	return members
}

func (p *probe) handleMessage(id identity.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Probe:
		if peer := p.findPeer(id, message.ProbeId, phaseBurst); peer != nil && p.direction == downlink && message.IsRequested {
			p.addArrivals(peer, message.IsLast, arrival{p.context.Now, wire.GetFrameBytes(message), peer.number})
			return
		}
	case *wire.ProbeReport:
		if peer := p.findPeer(id, message.ProbeId, phaseBurst); peer != nil && p.direction == uplink {
			frameBytes := wire.GetFrameBytes(&wire.Probe{ProbeId: p.id, Zeros: zeros[:p.segmentBytes]})
			arrivals := make([]arrival, len(message.AgeMicroseconds))
			for index, age := range message.AgeMicroseconds {
				// The queue that the ping met may have drained before the burst.
				arrivedAt := p.context.Now - peer.roundTrip - time.Duration(age)*time.Microsecond
				arrivals[index] = arrival{max(p.startedAt-peer.queueingDelay, arrivedAt), frameBytes, peer.number}
			}
			p.addArrivals(peer, true, arrivals...)
		}
	}
	if p.direction == downlink && len(p.arrivals) > 0 && len(p.others) < wire.MaxProbeSegmentCount {
		p.others = append(p.others, arrival{p.context.Now, wire.GetFrameBytes(message), 0})
	}
}

func (p *probe) findPeer(id identity.NodeID, probeID uint64, phase probePhase) *probePeer {
	if probeID != p.id || phase != p.phase {
		return nil
	}
	if index := slices.IndexFunc(p.peers, func(peer *probePeer) bool { return peer.id == id }); index >= 0 {
		return p.peers[index]
	}
	return nil
}

// countUnreportedBytes returns what an uplink burst has for a peer that has not reported it yet. p may be nil.
func (p *probe) countUnreportedBytes(id identity.NodeID) int {
	if p == nil || p.direction != uplink {
		return 0
	}
	if peer := p.findPeer(id, p.id, phaseBurst); peer != nil {
		return peer.awaitedCount * p.segmentBytes
	}
	return 0
}

func (p *probe) addArrivals(peer *probePeer, isLast bool, arrivals ...arrival) {
	if peer.awaitedCount == 0 {
		return
	}
	arrivals = arrivals[:min(len(arrivals), peer.awaitedCount)]
	p.arrivals, p.others = append(append(p.arrivals, p.others...), arrivals...), nil
	peer.awaitedCount -= len(arrivals)
	if isLast || peer.awaitedCount == 0 {
		peer.awaitedCount = 0
		p.continueWhenAnswered(func(peer *probePeer) bool { return peer.awaitedCount == 0 }, p.finish)
	}
}

// continueWhenAnswered calls next once every peer has answered. When half have, the
// others get as long again, so that a dead peer does not cost probeTimeout.
func (p *probe) continueWhenAnswered(hasAnswered func(*probePeer) bool, next func()) {
	answeredCount := 0
	for _, peer := range p.peers {
		if hasAnswered(peer) {
			answeredCount++
		}
	}
	switch answeredCount {
	case len(p.peers):
		p.timer.Stop()
		next()
	case (len(p.peers) + 1) / 2:
		p.timer.Stop()
		p.timer = p.context.After(p.context.Now-p.startedAt+2*burstTime, next)
	}
}

// sendBurst divides the segments among the peers that answered.
func (p *probe) sendBurst() {
	timelyCount := 0
	for _, peer := range p.peers {
		if peer.roundTrip > 0 && peer.roundTrip+peer.queueingDelay < pingTimeout/2 {
			timelyCount++
		}
	}
	p.isUplinkBlocked = timelyCount == 0 && p.wasOnline && !p.isUplinkClear && p.hasWitnesses()
	p.peers = slices.DeleteFunc(p.peers, func(peer *probePeer) bool {
		return peer.roundTrip == 0 || peer.roundTrip < datagram.MaxLocalRoundTrip && !p.usesLocalPeers
	})
	if len(p.peers) == 0 || p.isQueued() && p.yieldsToQueue {
		p.finish()
		return
	}
	if p.isQueued() { // The burst will wait in that queue too.
		for _, peer := range p.peers {
			peer.roundTrip += peer.queueingDelay
		}
	}
	p.phase, p.startedAt = phaseBurst, p.context.Now
	p.segmentBytes = max(min(packetSegmentBytes, p.totalBytes/minSegmentCount), p.totalBytes/wire.MaxProbeSegmentCount)
	for index := range p.totalBytes / p.segmentBytes {
		peer := p.peers[index%len(p.peers)]
		if (peer.awaitedCount+1)*p.segmentBytes > min(unpacedBytes, countBytes(int64(peer.rate), peerTime)) {
			peer = slices.MinFunc(p.peers, func(a, b *probePeer) int {
				return cmp.Compare(float64(a.awaitedCount+1)/a.rate, float64(b.awaitedCount+1)/b.rate)
			})
		}
		peer.awaitedCount++
	}
	if link := p.context.Link; p.direction == downlink && link.IsDownlinkKnown() {
		link.ProbedUntil = p.context.Now + min(upload.GetTransferTime(p.totalBytes, link.GetSpareDownlink()), 2*burstTime)
	}
	farthest := slices.MaxFunc(p.peers, func(a, b *probePeer) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	for _, peer := range p.peers {
		request := &wire.ProbeRequest{ProbeId: p.id, SegmentCount: uint32(peer.awaitedCount), SegmentBytes: uint32(p.segmentBytes)}
		switch {
		case peer.awaitedCount == 0:
		case p.direction == uplink:
			// Each peer gets a part of every wave, so the error of its round trip shifts
			// early and late arrivals alike.
			for wave := range uint32(waveCount) {
				first, end := request.SegmentCount*wave/waveCount, request.SegmentCount*(wave+1)/waveCount
				p.context.After(time.Duration(wave)*waveSpacing, func() { sendSegments(p.context, peer.id, request, first, end, false) })
			}
		default: // The delay makes all replies arrive together.
			p.context.After(farthest.roundTrip-peer.roundTrip, func() { p.context.Send(peer.id, request) })
		}
	}
	p.timer = p.context.After(farthest.roundTrip+probeTimeout, p.finish)
}

func (p *probe) finish() {
	if p.phase == phaseBurst && p.direction == uplink && len(p.arrivals) == 0 && p.isQueued() {
		p.isUplinkBlocked = p.hasWitnesses()
	}
	p.phase = phaseFinished
	p.onFinished(p.arrivals)
}

// timeBurst returns the dispersion of the arrivals. Late pongs show either a queue, which delays the reports too,
// or retransmissions, which do not. The wrong assumption only spreads the arrivals, so the higher rate counts.
func (p *probe) timeBurst() dispersion {
	timed := measureDispersion(p.arrivals)
	if p.direction == downlink || !p.isQueued() {
		return timed
	}
	delays := map[int]time.Duration{}
	for _, peer := range p.peers {
		delays[peer.number] = peer.queueingDelay
	}
	shifted := slices.Clone(p.arrivals)
	for index := range shifted {
		shifted[index].at += delays[shifted[index].peer]
	}
	if unqueued := measureDispersion(shifted); float64(unqueued.rate) > changeRatio*float64(timed.rate) {
		return unqueued
	}
	return timed
}

var zeros [wire.MaxProbeSegmentBytes]byte

// sendSegments bypasses the scheduler, whose pacing would cap the measurement at
// the previous estimate.
func sendSegments(context *core.Context, peer identity.NodeID, request *wire.ProbeRequest, first, end uint32, isRequested bool) {
	for index := first; index < end; index++ {
		context.Send(peer, &wire.Probe{
			ProbeId: request.ProbeId, IsRequested: isRequested, IsLast: index == request.SegmentCount-1, Zeros: zeros[:request.SegmentBytes],
		})
	}
}
