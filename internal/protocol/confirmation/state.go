package confirmation

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
)

// roundStage only advances, one value at a time.
type roundStage uint8

const (
	stageActive roundStage = iota
	// stageInactive follows rounds.Round.Deactivate. The round is still served from memory.
	stageInactive
	// stageEvicted is no longer in Confirmer.rounds. Pending timers may still refer to it.
	stageEvicted
)

// roundState is one variant of a round in memory.
type roundState struct {
	header      *round.Header
	trace       *Trace
	stage       roundStage
	startedAt   time.Duration
	deadlineAt  time.Duration
	stripeCount int
	// releasedAt is estimated without clocks, and hopTime is Capacity.HopTime.
	releasedAt, hopTime time.Duration
	plan                *assignment.Forest
	// queuedRoundTrip is core.Link.GetQueuedRoundTrip at the start.
	queuedRoundTrip time.Duration
	// exactSlots caches assignExactSlots for this node and its peers.
	exactSlots map[*membership.Record]map[uint32]time.Duration
	// chunkBytes is the mean size of a chunk, with upload.ChunkOverheadBytes.
	chunkBytes   int
	trackedRound *rounds.Round
	custody      round.ColumnSet
	samples      round.ColumnSet
	// temporary holds the thin columns that this node keeps without advertising them.
	temporary round.ColumnSet
	// gossiped holds the columns that gossipsub has seen.
	gossiped round.ColumnSet
	// rebuilt holds the columns of which this node rebuilt a chunk.
	rebuilt round.ColumnSet

	// columns has an entry for each column in custody, samples or temporary.
	columns       [round.ColumnCount][]chunkState
	stripes       []stripeState
	peers         map[*core.Peer]*peerState
	requestCounts map[requestKey]int

	// awaitedCount is the number of chunks that have not arrived.
	awaitedCount  int
	lastArrivalAt time.Duration
	lateness      lateness
	// lastSlotAt is when the last sample is scheduled to have arrived.
	lastSlotAt time.Duration
	// seedTime is how long the publisher needs for one copy of every chunk.
	seedTime time.Duration
	// lateShare is the share of the chunks that were missing when the round became overdue.
	lateShare float64
	// expectedDuration is the time from the header to the last chunk in a healthy network.
	expectedDuration time.Duration
	// deliveryCount is the number of chunks that this node has committed to send.
	deliveryCount int
	deferred      deferredDeliveries
	// cancelCount is the number of those that their receivers got elsewhere first.
	cancelCount int
	// expandedAt is when holders of a column were last dialed.
	expandedAt        map[int]time.Duration
	expansionCount    int
	fullCustodyCredit float64
	// areSamplesDeferred is set while their reservations wait for a backlog of custody.
	areSamplesDeferred bool
	// isOverlapping is set if they were deferred for the reasons in overlap.go.
	isOverlapping bool
	// isOwn is set if this node published the round.
	isOwn bool
	// isAnnouncingGradually is set if this node published or rebuilds the round.
	isAnnouncingGradually bool

	// requesterColumns holds the custody columns for which this node asks rebuilders, once hasSelectedColumns is set.
	requesterColumns   round.ColumnSet
	hasSelectedColumns bool

	// failureCount is the number of peers that have become suspect while chunks were awaited.
	failureCount int
	// failedColumns holds the samples that were reserved at such a peer.
	failedColumns round.ColumnSet
	// displacedCount is the number of hedged custody chunks, less that of postponed samples.
	displacedCount int

	reviewTimer    *core.Timer
	isReviewUrgent bool
}

// chunkRole is a member's position on a chunk's path.
type chunkRole uint8

const (
	roleSampler chunkRole = iota
	roleLeaf
	// roleRelay gets the chunk from a hub or the publisher.
	roleRelay
	roleCount
)

// chunkState is one chunk that this node needs or holds.
type chunkState struct {
	column, stripe int
	// expectedAt is when a member expects the chunk from the source that it asked last.
	// It is 0, and role is undefined, without a planned source.
	expectedAt time.Duration
	role       chunkRole
	hedgeCount uint8
	verified   commitment.VerifiedChunk
	// hasArrived is set while a copy awaits verification, and once it is verified.
	hasArrived bool
	// senders holds the peers whose copy was taken, and spareCopies the copies
	// that arrived while another awaited verification.
	senders     []*core.Peer
	spareCopies []*fetch.Arrival
	fetch       fetchState
	deliveries  []*delivery
	watchers    []*core.Peer
}

// peerState is what one round knows about one peer.
type peerState struct {
	// backlog is the peer's upload queue as it last reported it.
	backlog time.Duration
	// batchTime is its last report of fetch.Verifier.GetBatchTime, or 0.
	batchTime time.Duration
	// pendingCount is the number of chunks that this node awaits from the peer.
	pendingCount int
	// The peer is the parent of plannedCount chunks, and delivered onTimeCount in time.
	plannedCount, onTimeCount int
	// hasSentCustody is set once it has sent a chunk of this node's custody, even a late one or a duplicate.
	hasSentCustody bool
	// The peer's accepted requests, for chunks inside and outside its custody.
	custodyRequestCount, sampleRequestCount int

	// isChecked is set once checkHubs or checkSource has pinged the peer.
	isChecked bool
	// promptPongAt is when a hub last answered checkHub within promptPongMargin.
	promptPongAt time.Duration

	hasHeader    bool
	hasTimedOut  bool
	hasDeclined  bool
	outgoingSlot int
	// deferredHaves holds the chunks whose announcements wait for congestedHaveDelay.
	deferredHaves []uint32
}

func (s *roundState) advanceStage(next roundStage) {
	core.Assert(next == s.stage+1, "confirmation: round stage skipped or repeated")
	s.stage = next
}

func (s *roundState) getPeer(peer *core.Peer) *peerState {
	state := s.peers[peer]
	if state == nil {
		state = &peerState{}
		s.peers[peer] = state
	}
	return state
}

// removePeer forgets a disconnected peer. The newest rounds stay in memory for
// as long as the publisher is down, and a peer may reconnect any number of times.
func (s *roundState) removePeer(id identity.NodeID) {
	peerCount := len(s.peers)
	maps.DeleteFunc(s.peers, func(peer *core.Peer, _ *peerState) bool { return peer.ID == id })
	if len(s.peers) < peerCount {
		for chunk := range s.listChunks {
			chunk.watchers = slices.DeleteFunc(chunk.watchers, func(watcher *core.Peer) bool { return watcher.ID == id })
		}
	}
}

func (s *roundState) getRequiredColumns() round.ColumnSet { return s.custody.Union(s.samples) }

// getKeptColumns returns the columns that this node stores and serves.
func (s *roundState) getKeptColumns() round.ColumnSet { return s.custody.Union(s.temporary) }

func (s *roundState) getHashPrefix() uint64 { return binary.LittleEndian.Uint64(s.header.Hash[:]) }

func (s *roundState) addColumn(column int) {
	if s.columns[column] != nil {
		return
	}
	s.columns[column] = make([]chunkState, s.stripeCount)
	for stripe := range s.stripeCount {
		s.columns[column][stripe] = chunkState{column: column, stripe: stripe}
	}
	s.awaitedCount += s.stripeCount
}

// findChunk returns the chunk with a wire index, or nil if this node has no use for it.
func (s *roundState) findChunk(index uint32) *chunkState {
	column, stripe := int(index%round.ColumnCount), int(index/round.ColumnCount)
	if stripe >= len(s.columns[column]) {
		return nil
	}
	return &s.columns[column][stripe]
}

// listChunks iterates over all chunks, those of the kept columns first.
func (s *roundState) listChunks(yield func(*chunkState) bool) {
	kept := s.getKeptColumns()
	for _, columns := range []round.ColumnSet{kept, s.samples.Subtract(kept)} {
		for column := range columns.All() {
			for stripe := range s.columns[column] {
				if !yield(&s.columns[column][stripe]) {
					return
				}
			}
		}
	}
}

// listColumnChunks returns the verified chunks of a complete column in row order.
func (s *roundState) listColumnChunks(column int) []commitment.VerifiedChunk {
	chunks := make([]commitment.VerifiedChunk, s.stripeCount)
	for stripe := range chunks {
		chunks[stripe] = s.columns[column][stripe].verified
	}
	return chunks
}

func (c *chunkState) getIndex() uint32 { return uint32(c.stripe*round.ColumnCount + c.column) }
func (c *chunkState) isVerified() bool { return !c.verified.IsZero() }

// isRoot reports whether the publisher is this node's parent in the chunk's tree.
func (c *chunkState) isRoot() bool {
	return c.fetch.parent != nil && c.fetch.parent.Record != nil && c.fetch.parent.Record.IsPublisher
}

func (s *roundState) getReleaseIndex(chunk *chunkState) int {
	return assignment.GetReleaseIndex(round.AllColumns(), s.stripeCount, chunk.column, chunk.stripe)
}

// getReleaseShare returns the share of the round that leaves the publisher before chunk.
func (s *roundState) getReleaseShare(chunk *chunkState) float64 {
	return float64(s.getReleaseIndex(chunk)) / float64(round.ColumnCount*s.stripeCount)
}

// sortByRelease returns the chunks of columns in the order in which they leave the publisher.
func (s *roundState) sortByRelease(columns round.ColumnSet) []*chunkState {
	chunks := make([]*chunkState, 0, columns.Len()*s.stripeCount)
	for column := range columns.All() {
		for stripe := range s.stripeCount {
			chunks = append(chunks, &s.columns[column][stripe])
		}
	}
	slices.SortFunc(chunks, s.compareRelease)
	return chunks
}

func (s *roundState) compareRelease(a, b *chunkState) int {
	return s.getReleaseIndex(a) - s.getReleaseIndex(b)
}

func (s *roundState) getHopTime(hopCount float64) time.Duration {
	return time.Duration(hopCount * float64(s.hopTime))
}

// isBehindQueue reports whether every request of this round takes about as long as its download.
func (s *roundState) isBehindQueue() bool { return s.queuedRoundTrip > 0 }

// getRoundTrip returns the round trip to peer in this round. Peer.RoundTrip follows a queue only slowly.
func (s *roundState) getRoundTrip(peer *core.Peer) time.Duration {
	return cmp.Or(s.queuedRoundTrip, peer.RoundTrip)
}
