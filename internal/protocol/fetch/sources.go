package fetch

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// maxSourceAttempts is half of the count at which a source throttles.
	maxSourceAttempts = 128
	// maxSourceBacklog is how much of a source's uplink may be requested at once.
	maxSourceBacklog = 150 * time.Millisecond
	// initialWindowBytes is what a new QUIC connection sends in its first round trip.
	initialWindowBytes = 32 * 1280
	// minSourceBitsPerSecond bounds the timeout that a source can claim with its record.
	minSourceBitsPerSecond = 128_000
	// measurementLifetime is how long a source's delay or stall affects its rank.
	measurementLifetime = time.Minute
)

// source is what the engine knows about one connection.
type source struct {
	// chunkAt is when its last chunk arrived, or 0.
	chunkAt               time.Duration
	peer                  *core.Peer
	attempts              []*attempt
	pendingBytes          int
	progressAt, refusedAt time.Duration
	// delay is how much later than expected its replies end, as of measuredAt.
	delay, measuredAt time.Duration
	// hasStalled is set from a stall until the next complete reply.
	hasStalled bool
	// isDraining is set by the peer's CloseRequest. The source then gets no further attempt.
	isDraining bool
}

func (e *Engine) getSource(peer *core.Peer) *source {
	known := e.sources[peer.ID]
	if known == nil || known.peer != peer {
		known = &source{peer: peer}
		if e.context.Peers.Get(peer.ID) == peer {
			e.sources[peer.ID] = known
		}
	}
	if e.context.Now-known.measuredAt > measurementLifetime {
		known.delay, known.hasStalled = 0, false
	}
	return known
}

// GetPenalty returns how much later than EstimateTransfer the replies of peer have been.
// Sources are ranked by the sum. Timeouts leave it out, or a slow source would get longer.
func (e *Engine) GetPenalty(peer *core.Peer) time.Duration { return e.getSource(peer).delay }

// IsResponsive reports whether peer has neither stalled nor become suspect.
func (e *Engine) IsResponsive(peer *core.Peer) bool {
	return !peer.IsSuspect && !e.getSource(peer).hasStalled
}

// RecordDelivery records a reply from peer that ended delay later than expected.
func (e *Engine) RecordDelivery(peer *core.Peer, delay time.Duration) {
	known := e.getSource(peer)
	known.delay, known.measuredAt, known.hasStalled = (known.delay+max(0, delay))/2, e.context.Now, false
}

// recordStall records that a reply from peer is overdue by delay. Until it delivers,
// the peer is a last resort, gets one request at a time, and is never waited for.
func (e *Engine) recordStall(peer *core.Peer, delay time.Duration) {
	known := e.getSource(peer)
	known.delay, known.measuredAt, known.hasStalled = min(max(known.delay, delay), measurementLifetime), e.context.Now, true
}

// EstimateTransfer returns the time from a request until byteCount bytes have
// arrived from peer, if both links are idle.
func (e *Engine) EstimateTransfer(peer *core.Peer, byteCount int) time.Duration {
	rate := e.window.getBitsPerSecond()
	if peer.Record != nil && peer.Record.UplinkBitsPerSecond > 0 {
		rate = min(rate, max(e.context.Directory.GetUplink(peer.Record), minSourceBitsPerSecond))
	}
	duration := peer.RoundTrip + upload.GetTransferTime(byteCount, rate)
	if byteCount > initialWindowBytes && e.getSource(peer).measuredAt == 0 {
		duration += peer.RoundTrip
	}
	return duration
}

// closeIfDrained grants a CloseRequest once no reply is outstanding.
func (e *Engine) closeIfDrained(target *source) {
	if target.isDraining && len(target.attempts) == 0 && e.context.Peers.IsOpen(target.peer) {
		e.context.Peers.Disconnect(target.peer.ID, "peer needs the connection's capacity for new clients")
	}
}

func (e *Engine) isBusy(target *source) bool {
	return target.isDraining || len(target.attempts) >= maxSourceAttempts ||
		e.EstimateTransfer(target.peer, target.pendingBytes)-target.peer.RoundTrip >= max(maxSourceBacklog, 2*target.peer.RoundTrip)
}

// ListDeliveringColumns returns the columns of round number that have a custodian whose last chunk, of any round, arrived after since.
func (e *Engine) ListDeliveringColumns(number round.Number, since time.Duration) (columns round.ColumnSet) {
	for id, known := range e.sources {
		if record := e.context.Directory.GetRecord(id); record != nil && known.chunkAt > max(0, since) {
			columns = columns.Union(record.GetColumns(number))
		}
	}
	return columns
}
