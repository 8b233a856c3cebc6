package confirmation

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// Messages that overtake their header are buffered for earlyTimeout, up to
	// maxEarlyBytes in all and maxEarlyBytesPerPeer from one peer.
	earlyTimeout         = 2 * time.Second
	maxEarlyBytes        = 8 << 20
	maxEarlyBytesPerPeer = 256 << 10
	// reservedEarlyBytes of each peer are exempt from maxEarlyBytes, so that a few
	// peers cannot displace the reservations of the others.
	reservedEarlyBytes = 2 << 10
	// earlyEntryBytes is the memory charged for a buffered message beyond its size.
	earlyEntryBytes = 512
	// queryDelay is how long a node waits for a pushed header before it asks one
	// peer, and between asking further ones.
	queryDelay = 30 * time.Millisecond
)

type earlyMessage struct {
	peer    *core.Peer
	message wire.Message
	number  round.Number
	size    int
	// isSeed is set for a publisher's chunk that is charged to seedBytes.
	isSeed    bool
	expiresAt time.Duration
}

// earlyMessages holds messages about headers that this node does not have yet. A chunk from a publisher
// may be the only copy, and the publisher may stop before it can be asked again. Such chunks therefore have their
// own budget, which holds this node's custody columns of one round for at least an interval.
type earlyMessages struct {
	entries    []earlyMessage
	totalBytes int
	seedBytes  int
	peerBytes  map[*core.Peer]int
	queriedAt  map[*core.Peer]time.Duration
	queryTimer *core.Timer
}

func (c *Confirmer) handleHeaderPush(peer *core.Peer, push *wire.HeaderPush) {
	if slices.ContainsFunc(c.rounds, func(state *roundState) bool { return bytes.Equal(state.header.Encode(), push.Header) }) {
		return
	}
	header, err := c.context.Config.VerifyLiveHeader(push.Header)
	if err != nil {
		c.context.RejectInput(peer.ID, err)
		return
	}
	c.context.ObserveHeader(header)
	c.activateRound(header, peer, time.Duration(push.AgeMilliseconds)*time.Millisecond+peer.RoundTrip/2)
}

func (c *Confirmer) handleHeaderQuery(peer *core.Peer, query *wire.HeaderQuery) {
	for _, state := range c.listVariants(query.Round) {
		c.pushHeader(state, peer)
	}
}

// pushHeader sends a round's header to peer, at most once.
func (c *Confirmer) pushHeader(state *roundState, peer *core.Peer) {
	if peerState := state.getPeer(peer); !peerState.hasHeader {
		peerState.hasHeader = true
		c.context.Send(peer.ID, &wire.HeaderPush{Header: state.header.Encode(), AgeMilliseconds: uint32((c.context.Now - state.releasedAt).Milliseconds())})
	}
}

// activateRound starts to confirm a verified header, unless it is old or
// already active. sender may be nil, and age is the time since the release.
func (c *Confirmer) activateRound(header *round.Header, sender *core.Peer, age time.Duration) {
	newest := c.context.NewestHeader
	isTermOver := newest != nil && header.Term.Compare(newest.Term) < 0
	if isTermOver || c.findRound(header.ID) != nil || !c.canActivate(header.Number) {
		return
	}
	state := c.addRound(header)
	// After a late header, the schedule starts from now.
	state.releasedAt -= min(age, state.getHopTime(firstChunkHops))
	if sender != nil {
		state.getPeer(sender).hasHeader = true
	}
	if state.isBehindQueue() {
		// The queue's last free bytes are for the reservations, and subscribers have faster sources.
		c.context.After(state.queuedRoundTrip/2, func() { c.relayHeader(state) })
	} else {
		c.relayHeader(state)
	}
	c.planDeliveries(state)
	c.planFetches(state)
	c.replayEarlyMessages(header.Number)
	c.requestDroppedChunks(state)
}

// relayHeader sends the header to the header subscribers and announces it
// to the others, which tells them that their parent is alive. Without rows they
// await nothing from it, and pings show the same.
func (c *Confirmer) relayHeader(state *roundState) {
	for _, subscriber := range c.overlay.ListSubscribers() {
		switch peer := subscriber.Peer; {
		case peer.Record == nil:
		case subscriber.WantsHeaders && !state.getPeer(peer).hasHeader:
			c.pushHeader(state, peer)
		case state.stripeCount > 0:
			c.editControl(state, peer)
		}
	}
}

// bufferEarlyMessage keeps a message whose header is unknown and arranges to
// ask for the header. It reports false if the round is too old for that.
func (c *Confirmer) bufferEarlyMessage(peer *core.Peer, message wire.Message, number round.Number) bool {
	if !c.canActivate(number) {
		c.recordDroppedMessage(peer, message)
		return false
	}
	early := &c.early
	if early.peerBytes == nil {
		early.peerBytes, early.queriedAt = map[*core.Peer]int{}, map[*core.Peer]time.Duration{}
	}
	entry := earlyMessage{peer: peer, message: message, number: number, size: wire.GetFrameBytes(message) + earlyEntryBytes}
	_, isChunk := message.(*wire.Chunk)
	switch peerBytes := early.peerBytes[peer] + entry.size; {
	case isChunk && peer.Record != nil && peer.Record.IsPublisher && early.seedBytes+entry.size <= c.getMaxSeedBytes(number):
		entry.isSeed, entry.expiresAt = true, c.context.Now+max(earlyTimeout, c.context.Config.Interval)
		early.seedBytes += entry.size
	case peerBytes <= reservedEarlyBytes || peerBytes <= maxEarlyBytesPerPeer && early.totalBytes+entry.size <= maxEarlyBytes:
		entry.expiresAt = c.context.Now + earlyTimeout
		early.totalBytes, early.peerBytes[peer] = early.totalBytes+entry.size, peerBytes
	default:
		c.recordDroppedMessage(peer, message)
		return true
	}
	early.entries = append(early.entries, entry)
	if !early.queryTimer.IsPending() {
		early.queryTimer = c.context.After(queryDelay, c.queryHeader)
	}
	return true
}

// getMaxSeedBytes returns the memory that is charged for this node's custody columns of a full round.
func (c *Confirmer) getMaxSeedBytes(number round.Number) int {
	config := c.context.Config
	overheadBytes := config.CountStripes(config.MaxRows) * (upload.ChunkOverheadBytes + earlyEntryBytes)
	return c.context.GetCustodyColumns(number).Len() * (config.GetChunkBytes(config.MaxRows) + overheadBytes)
}

// queryHeader asks one more sender of an early message for its header.
func (c *Confirmer) queryHeader() {
	early, now := &c.early, c.context.Now
	for _, expired := range early.takeEntries(func(entry earlyMessage) bool { return now > entry.expiresAt }) {
		c.recordDroppedMessage(expired.peer, expired.message)
	}
	for _, entry := range early.entries {
		if _, isQueried := early.queriedAt[entry.peer]; !isQueried {
			early.queriedAt[entry.peer] = now
			c.context.Send(entry.peer.ID, &wire.HeaderQuery{Round: entry.number})
			break
		}
	}
	if len(early.entries) > 0 {
		early.queryTimer = c.context.After(queryDelay, c.queryHeader)
	}
}

func (e *earlyMessages) takeEntries(isSelected func(earlyMessage) bool) []earlyMessage {
	var taken []earlyMessage
	e.entries = slices.DeleteFunc(e.entries, func(entry earlyMessage) bool {
		if !isSelected(entry) {
			return false
		}
		taken = append(taken, entry)
		if entry.isSeed {
			e.seedBytes -= entry.size
			return true
		}
		e.totalBytes -= entry.size
		if e.peerBytes[entry.peer] -= entry.size; e.peerBytes[entry.peer] == 0 {
			delete(e.peerBytes, entry.peer)
		}
		return true
	})
	if len(taken) > 0 {
		isWaiting := map[*core.Peer]bool{}
		for _, entry := range e.entries {
			isWaiting[entry.peer] = true
		}
		maps.DeleteFunc(e.queriedAt, func(peer *core.Peer, _ time.Duration) bool { return !isWaiting[peer] })
	}
	return taken
}

func (c *Confirmer) replayEarlyMessages(number round.Number) {
	for _, entry := range c.early.takeEntries(func(entry earlyMessage) bool { return entry.number == number }) {
		if entry.isSeed || c.context.Peers.IsOpen(entry.peer) {
			c.handleMessage(entry.peer, entry.message)
		}
	}
}
