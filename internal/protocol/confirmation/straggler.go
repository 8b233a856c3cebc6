package confirmation

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// journal/decisions/stragglers.md has the measurements behind these constants.
const (
	// A chunk is a straggler if it is later than the round's other chunks by
	// stragglerHops, and by deviationFactor times their deviation.
	stragglerHops   = 1.5
	deviationFactor = 2
	// On a slow link, about stragglerChunkCount chunks are in transfer together, and end in any order.
	stragglerChunkCount = 12
	// latenessWeight is the inverse of the weight of one arrival in lateness.
	latenessWeight = 8
	// With fewer than arrivalsPerStraggler arrived chunks for each straggler, the cause
	// is this node or the publisher, and no other source would help.
	arrivalsPerStraggler = 2
	// A leaf or a sampler hedges only once its downlink has work for fewer than this many
	// hops, because a repair nearer to the publisher serves it without a duplicate.
	leafLeadHops    = 6
	samplerLeadHops = 3
	// Each premature hedge delays later ones by backoffHops, which backoffDecay reduces in each round.
	// That does not apply to the last tailShare of a round's chunks, whose duplicates delay nothing.
	backoffHops  = 0.25
	backoffDecay = 0.75
	tailShare    = 0.1
	// A chunk is hedged maxHedgeCount times before it is pulled. Declined reservations do not count.
	maxHedgeCount = 2
	// Uplinks start and end unevenly, which adds drainShare to the time that they need together.
	drainShare = 0.3
	// Without most hubs, a tree takes about lostHubsHops longer to fill, and a hedge at any of its members as long.
	lostHubsHops = 5
	// A publisher that needs over slowSeedTime for one copy of a round is its bottleneck.
	slowSeedTime = time.Second
)

// lateness estimates how long after their expected times chunks arrive, as TCP estimates a round trip.
type lateness struct {
	mean, deviation time.Duration
	arrivalCount    int
}

// addSample counts a chunk that a fault delayed as at most maxOutlier beyond the deviation.
func (l *lateness) addSample(sample, maxOutlier time.Duration) {
	sample = max(0, sample)
	if l.arrivalCount > 0 {
		sample = min(sample, l.mean+l.deviation+maxOutlier)
	}
	l.arrivalCount++
	weight := time.Duration(min(l.arrivalCount, latenessWeight))
	l.mean += (sample - l.mean) / weight
	l.deviation += ((sample - l.mean).Abs() - l.deviation) / weight
}

// recordLateness takes a copy of chunk. After a hedge, one from the planned source shows that it was premature.
func (c *Confirmer) recordLateness(state *roundState, chunk *chunkState, sender *core.Peer) {
	switch {
	case chunk.expectedAt == 0 || sender != chunk.fetch.tried[0]:
	case chunk.hedgeCount > 0:
		c.hedgeBackoff[chunk.role] = min(c.hedgeBackoff[chunk.role]+state.getHopTime(backoffHops), state.expectedDuration/2)
	default:
		state.lateness.addSample(c.context.Now-chunk.expectedAt, state.hopTime)
	}
}

// getSourcePenalty rates the sender of a chunk that arrives now, so that later rounds avoid a busy peer.
func (c *Confirmer) getSourcePenalty(state *roundState, chunk *chunkState) time.Duration {
	if chunk.expectedAt == 0 || chunk.hedgeCount > 0 || len(chunk.fetch.watched) > 0 {
		return 0
	}
	return deviationFactor * (c.context.Now - chunk.expectedAt - state.lateness.mean)
}

func (c *Confirmer) decayHedgeBackoff() {
	for role, backoff := range c.hedgeBackoff {
		c.hedgeBackoff[role] = time.Duration(backoffDecay * float64(backoff))
	}
}

// hedgeStragglers asks a further source for each planned chunk whose source is silent or
// late. The request stands until that source has the chunk, so no announcement is awaited
// and this node's children keep their parent.
func (c *Confirmer) hedgeStragglers(state *roundState, status reviewStatus) {
	if c.isDownlinkSlow(state) && c.context.Now-state.lastArrivalAt < c.getIdleTime(state) {
		return // The late chunks are being retransmitted, and a duplicate would take the slot of another.
	}
	now := c.context.Now - c.context.Peers.GetQueueingDelay()
	margin := max(state.getHopTime(stragglerHops), c.getDownloadTime(state, stragglerChunkCount))
	isInTail, uploadMargin := state.getMissingShare() <= tailShare, c.getUploadExcess(state)/2
	if !isInTail || !c.haveUplinksDrained(state) {
		margin = state.lateness.mean + max(margin, deviationFactor*state.lateness.deviation)
	}
	if status.areMostHubsLost {
		uploadMargin += state.getHopTime(lostHubsHops)
	}
	cutoff := now - margin
	var stragglers []*chunkState
	for chunk := range state.listChunks {
		switch source := chunk.fetch.source; {
		case chunk.hasArrived || chunk.expectedAt == 0:
		case source != nil && source.IsSuspect && (chunk.role != roleLeaf || c.context.Now > chunk.expectedAt || !c.maySeemSilent(state, chunk)):
			c.hedgeChunk(state, chunk, status)
		case source != nil && c.overlay.IsLateHub(source.ID, state.header.Number):
			c.hedgeChunk(state, chunk, status)
		case chunk.isRoot() && chunk.hedgeCount == 0 && chunk.expectedAt < cutoff:
			// Its whole tree waits, so it needs no other arrivals. A hub may have been given the chunk, or rebuild it.
			c.hedgeChunk(state, chunk, status)
		case isInTail && c.hasDownlinkDrained(state) && chunk.expectedAt < c.context.Now-state.getHopTime(stragglerHops):
			stragglers = append(stragglers, chunk)
		case isInTail && status.isOverdue && chunk.hedgeCount == 0:
			stragglers = append(stragglers, chunk) // A pull would start now, and take a round trip longer.
		case isInTail && chunk.expectedAt < cutoff, chunk.expectedAt < cutoff-uploadMargin-c.hedgeBackoff[chunk.role]:
			stragglers = append(stragglers, chunk)
		}
	}
	if arrivalsPerStraggler*len(stragglers) > state.lateness.arrivalCount {
		return
	}
	busyTime := c.getDownloadTime(state, state.awaitedCount-len(stragglers))
	isUrgent := [roleCount]bool{
		roleRelay: true, roleLeaf: busyTime < state.getHopTime(leafLeadHops), roleSampler: busyTime < state.getHopTime(samplerLeadHops),
	}
	for _, chunk := range stragglers {
		c.checkSource(state, chunk)
		if isUrgent[chunk.role] {
			c.hedgeChunk(state, chunk, status)
		}
	}
}

// hasDownlinkDrained reports whether the downlink is the limit, and is idle after its last slot. Its queue
// caused the lateness of the other chunks, and a chunk that it dropped would wait for a retransmission.
func (c *Confirmer) hasDownlinkDrained(state *roundState) bool {
	isIdle := c.context.Now > max(state.lastSlotAt, state.lastArrivalAt+c.getDownloadTime(state, idleChunkCount))
	return isIdle && c.isDownlinkTheLimit(state) && !c.context.Load.IsOverloaded()
}

// checkSource pings the source of a straggler, once in a round, if it has been silent since the chunk was
// expected and owes others too. If it has failed, those are then replaced before each is late by itself.
func (c *Confirmer) checkSource(state *roundState, chunk *chunkState) {
	source := chunk.fetch.source
	if source == nil || source.HeardAt > chunk.expectedAt || c.isDownlinkSlow(state) || state.isBehindQueue() {
		return
	}
	if peerState := state.getPeer(source); !peerState.isChecked && peerState.pendingCount > 1 {
		peerState.isChecked = true
		c.context.Peers.CheckLiveness(source, replyMargin)
	}
}

// getUploadExcess returns how much longer the network's uplinks need for a round than a typical
// downlink. For that long, chunks wait at their sources in no predictable order.
func (c *Confirmer) getUploadExcess(state *roundState) time.Duration {
	chunkCount := int(state.plan.MeanColumnCount+sampling.SampleCount) * state.stripeCount
	return max(0, c.getUploadTime(state)-upload.GetTransferTime(chunkCount*state.chunkBytes, state.plan.MedianDownlink))
}

// haveUplinksDrained reports whether uplinks are the limit, and have had the time for the whole round.
// The lateness of the other chunks was then their wait in queues that are now empty.
func (c *Confirmer) haveUplinksDrained(state *roundState) bool {
	uploadTime := c.getUploadTime(state)
	drainTime := uploadTime + max(time.Duration(drainShare*float64(uploadTime)), state.getHopTime(pathHops))
	elapsed := c.context.Now - state.releasedAt - pathDelayFactor*c.context.Peers.GetQueueingDelay()
	return c.getUploadExcess(state) > 0 && elapsed > drainTime+state.seedTime/2
}

func (c *Confirmer) hedgeChunk(state *roundState, chunk *chunkState, status reviewStatus) {
	fetch := &chunk.fetch
	if fetch.source == nil || len(fetch.watched) > 0 || chunk.hedgeCount >= maxHedgeCount {
		return
	}
	if (fetch.source.IsSuspect || c.overlay.IsLateHub(fetch.source.ID, state.header.Number)) && fetch.kind == sourceReservation {
		state.failedColumns.Add(chunk.column)
		if !fetch.isPostponed && c.isOverbooked(state) {
			c.moveToLastSlot(state, chunk)
		}
		if c.reserveSample(state, chunk) {
			return
		}
	}
	if source := c.chooseSubstitute(state, chunk, status); source != nil && c.requestFrom(state, chunk, source) {
		chunk.hedgeCount, chunk.expectedAt = chunk.hedgeCount+1, c.context.Now+state.getRoundTrip(source)
		if chunk.role != roleSampler && chunk.hedgeCount == 1 {
			state.displacedCount++
		}
		if chunk.role == roleRelay {
			chunk.expectedAt += state.getHopTime(2) // The hub asks the publisher.
		}
	}
}

// chooseSubstitute returns a responsive peer that neither owes a chunk nor awaits it from this
// node, or nil. A peer that declined a reservation still accepts a request.
func (c *Confirmer) chooseSubstitute(state *roundState, chunk *chunkState, status reviewStatus) *core.Peer {
	isExcluded := func(peer *core.Peer) bool {
		return slices.Contains(chunk.fetch.pending, peer) || slices.Contains(chunk.fetch.decliners, peer) || chunk.isOwedTo(peer) ||
			c.overlay.IsLateHub(peer.ID, state.header.Number)
	}
	var candidates []*core.Peer
	if chunk.role != roleRelay {
		candidates = slices.DeleteFunc(c.listHolders(chunk.column), isExcluded)
	}
	if !status.areMostHubsLost {
		// All relays prefer the same hubs, so the publisher sends few copies. Only the head competes with members.
		for hub := range state.plan.IterateHubs(assignment.GetTree(chunk.column, chunk.stripe)) {
			peer := c.context.Peers.Get(hub.NodeID)
			if slices.Contains(status.hubs, peer) && !isExcluded(peer) && !c.overlay.IsAvoided(peer.ID) {
				// Where uplinks are the limit, every member has a queue, which its last reply did not show yet.
				if c.getUploadExcess(state) > 0 || state.isBehindQueue() {
					return peer
				}
				candidates = append(candidates, peer)
			}
			if len(candidates) > 0 {
				break
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	getCost := func(peer *core.Peer) time.Duration {
		// A peer that was heard recently is less likely to have failed with the first source.
		silence := c.context.Now - max(peer.HeardAt, state.startedAt)
		return c.estimateArrival(state, peer) + c.predictDelay(state, chunk, peer) + c.engine.GetPenalty(peer) + silence/2 +
			c.getSiblingPenalty(state, chunk, peer) + state.getSilencePenalty(peer)
	}
	return slices.MinFunc(candidates, func(a, b *core.Peer) int { return cmp.Compare(getCost(a), getCost(b)) })
}

// getSiblingPenalty rates peer as the substitute of a leaf's parent. Near leaves probably have the same parent
// and must hedge too. They would ask each other in a cycle, unless each prefers those of a lower rank.
func (c *Confirmer) getSiblingPenalty(state *roundState, chunk *chunkState, peer *core.Peer) time.Duration {
	own, tree := c.context.Directory.GetRecord(c.context.Config.NodeID), assignment.GetTree(chunk.column, chunk.stripe)
	switch {
	case chunk.role != roleLeaf || own == nil || peer.Record.IsFullCustody():
		return 0
	case state.plan.GetRank(peer.Record, tree) >= state.plan.GetRank(own, tree):
		return timeoutPenalty
	case !state.isRelay(peer.Record, chunk):
		return state.getHopTime(2)
	default:
		return 0
	}
}

// bypassHub makes a hub request from the publisher a chunk that a member has requested, and
// that would otherwise come from the hub that has failed that member. While a slow publisher
// seeds, a responsive hub has not failed: the chunk is late there, and a second copy would delay others.
func (c *Confirmer) bypassHub(state *roundState, chunk *chunkState) {
	isSeedingSlowly := state.seedTime > slowSeedTime && c.context.Now < state.startedAt+state.expectedDuration
	if parent := chunk.fetch.parent; isSeedingSlowly && parent != nil && !parent.IsSuspect {
		return
	}
	publisher := c.overlay.GetPublisher()
	isBehindHub := state.custody == round.AllColumns() && !chunk.hasArrived && !slices.Contains(chunk.fetch.tried, publisher)
	if isBehindHub && publisher != nil && !publisher.IsSuspect {
		c.requestFrom(state, chunk, publisher)
	}
}
