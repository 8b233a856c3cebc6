package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// maxReservationCount is the number of custodians asked to reserve one
	// sample chunk before it is pulled.
	maxReservationCount = 3
	// retryHops is the time of a declined reservation and of the next attempt.
	retryHops = 4
	// maxHubCredit is how many samples the hubs may fall behind their share.
	maxHubCredit = 3
	// parentLeadTime is how long before its own header a node accepts a message
	// from a parent as the sign that the parent is alive.
	parentLeadTime = 300 * time.Millisecond

	// headerSpread is how much later than this node a live parent may get the header.
	headerSpread = 170 * time.Millisecond
	// Sample chunks are scheduled to arrive back to back at the downlink's rate,
	// after the custody chunks, so that they do not overflow the router's queue.
	// That schedule starts firstChunkHops after the release, which is about one hop
	// early, so that a short queue bridges the gaps. Leaves are sent their custody
	// chunks from firstLeafHops on.
	firstChunkHops = 1.4
	firstLeafHops  = 1
	// A relay has a round's first chunk after relayHops, and its last after relaySpreadHops more.
	relayHops       = 2
	relaySpreadHops = 4
	// Each further tier of relays adds tierHops, which includes the queue of their parent.
	tierHops = 1.5
	// slotStretch spaces slots by a little more than a chunk's time, so that the queue
	// that late chunks cause drains again in a long round.
	slotStretch = 1.04
	// No slot starts in the last tailAdvance of the schedule, because no other chunk can hide the delay of the last.
	tailAdvance = 25 * time.Millisecond
	// typicalHopTime stands for the hops between other nodes where a queue inflates this node's round trips.
	typicalHopTime = 60 * time.Millisecond
	// pathHops is what the last chunk takes beyond the time of the uplinks.
	pathHops = 3.5
	// delayPerLoad is the predicted delay that ranks a source as one more pending chunk does.
	delayPerLoad = 30 * time.Millisecond
)

// planFetches gives each chunk its planned source.
func (c *Confirmer) planFetches(state *roundState) {
	if state.stripeCount == 0 {
		return
	}
	c.decayHedgeBackoff()
	state.temporary = c.overlay.GetTemporaryColumns().Subtract(state.custody)
	for column := range state.temporary.All() {
		state.addColumn(column)
	}
	downloadTime := c.getDownloadTime(state, state.awaitedCount)
	state.seedTime = c.overlay.GetSeedTime(state.header.RowCount())
	state.expectedDuration = c.estimateDuration(state, downloadTime)
	state.lastArrivalAt, state.areSamplesDeferred = c.context.Now, c.canDefer(state) && c.hasBacklog(state)
	own := c.context.Directory.GetRecord(c.context.Config.NodeID)
	for column := range state.custody.All() {
		c.planCustodyColumn(state, column, own)
	}
	state.isOverlapping = !state.areSamplesDeferred && c.isOverlapping(state)
	state.areSamplesDeferred = state.areSamplesDeferred || state.isOverlapping
	sampleChunks := state.sortByRelease(state.samples.Subtract(state.temporary))
	slotAt := state.releasedAt + state.getHopTime(firstChunkHops) + time.Duration(slotStretch*float64(downloadTime))
	if state.isBehindQueue() {
		sampleTime := state.queuedRoundTrip + c.getDownloadTime(state, len(sampleChunks))
		slotAt = c.context.Now + max(downloadTime, sampleTime)
		state.expectedDuration = max(state.expectedDuration, sampleTime+state.queuedRoundTrip/2)
	}
	state.lastSlotAt = slotAt
	state.fullCustodyCredit = -c.context.Random.Float64()
	// The last slots get the best sources, because nothing can hide their delay.
	for _, chunk := range slices.Backward(sampleChunks) {
		slotAt -= state.getSlotTime(chunk, c.context.Link.GetDownlink())
		chunk.fetch.slotAt = min(slotAt, state.lastSlotAt-tailAdvance)
		c.reserveSample(state, chunk)
	}
	c.requestReview(state)
	c.context.After(state.expectedDuration*3/2, func() { c.assessRound(state) })
}

func (c *Confirmer) getDownloadTime(state *roundState, chunkCount int) time.Duration {
	return upload.GetTransferTime(chunkCount*state.chunkBytes, c.context.Link.GetDownlink())
}

// getUploadTime returns how long all uplinks together need for a round.
func (c *Confirmer) getUploadTime(state *roundState) time.Duration {
	return c.overlay.GetCapacity().UploadTime * time.Duration(state.header.RowCount()) / time.Duration(c.context.Config.MaxRows)
}

// estimateDuration returns the longer of this node's download and the network's
// upload. A member adds the time until a slow publisher has sent half the round, from which
// hubs can rebuild it. A hub awaits the whole, because its pulls would compete with the first copies.
func (c *Confirmer) estimateDuration(state *roundState, downloadTime time.Duration) time.Duration {
	uploadTime := c.getUploadTime(state)
	if state.custody == round.AllColumns() {
		uploadTime *= 2 // Hubs serve members first.
	}
	duration := max(downloadTime, uploadTime+state.getHopTime(pathHops), minExpectedDuration)
	if state.custody == round.AllColumns() {
		duration = max(duration, state.seedTime+state.getHopTime(pathHops))
	} else {
		duration += state.seedTime / 2
	}
	return min(duration, max(downloadTime, c.context.Config.Interval/3+minExpectedDuration))
}

// planCustodyColumn awaits a column from its parents or announcers. own is this node's record, or nil.
func (c *Confirmer) planCustodyColumn(state *roundState, column int, own *membership.Record) {
	announcers := slices.Clip(c.overlay.ListAnnouncers(column))
	for stripe := range state.stripeCount {
		fetch := &state.columns[column][stripe].fetch
		if parent := c.overlay.GetParent(column, stripe); parent != nil {
			fetch.parent = parent
			state.getPeer(parent).plannedCount++
			state.addSource(fetch, parent, sourceParent)
			if own != nil && !own.IsFullCustody() {
				state.expectFromParent(&state.columns[column][stripe], own)
			}
			// A parent plans its deliveries when it gets the header, which may have preceded the subscription.
			if c.overlay.HasSubscribedSince(column, stripe, c.context.Now-parentLeadTime-parent.RoundTrip/2) {
				control := c.editControl(state, parent)
				control.Request = append(control.Request, state.columns[column][stripe].getIndex())
			}
			if parent.HeardAt < c.context.Now-parentLeadTime {
				c.context.Peers.ExpectReply(parent, parent.RoundTrip/2+headerSpread)
			}
		} else if len(announcers) > 0 {
			fetch.watched, fetch.watchedAt, fetch.nextWatchAt = announcers, c.context.Now, c.context.Now+state.expectedDuration
		}
	}
}

// expectFromParent sets the role and the expected time of a member's custody chunk.
func (s *roundState) expectFromParent(chunk *chunkState, own *membership.Record) {
	chunk.role = roleRelay
	delay := s.getRelayDelay(chunk) + s.hopTime/2
	if !chunk.isRoot() && (!s.plan.IsHub(chunk.fetch.parent.ID) || !s.isRelay(own, chunk)) {
		chunk.role, delay = roleLeaf, delay+s.hopTime
	}
	chunk.expectedAt = s.releasedAt + max(delay, s.getSlotDelay(own, chunk, chunk.role == roleRelay))
}

// getRelayDelay returns the time from the release until the relays have a chunk.
func (s *roundState) getRelayDelay(chunk *chunkState) time.Duration {
	spread := max(s.getHopTime(relaySpreadHops), s.seedTime)
	tree, hopCount := assignment.GetTree(chunk.column, chunk.stripe), float64(relayHops)
	if !s.plan.IsFedByHub(tree) {
		hopCount--
	}
	hopCount += tierHops * float64(s.plan.CountMeanTiers(tree)-1)
	return s.getHopTime(hopCount) + time.Duration(s.getReleaseShare(chunk)*float64(spread))
}

// reserveSample sends a standing request for a sample chunk to a custodian that
// has not been asked for it. It reports false if there is none.
func (c *Confirmer) reserveSample(state *roundState, chunk *chunkState) bool {
	fetch := &chunk.fetch
	if len(fetch.tried) >= maxReservationCount || state.areSamplesDeferred {
		return false
	}
	// After a last attempt, another or a pull would make this chunk the round's last.
	isTimeShort := c.context.Now+state.getHopTime(retryHops) > state.lastSlotAt+c.getUploadExcess(state)
	isLastAttempt := len(fetch.tried) == maxReservationCount-1 || len(fetch.tried) > 0 && isTimeShort
	source := c.chooseSampleSource(state, chunk, isLastAttempt)
	if source == nil {
		return false
	}
	state.addSource(fetch, source, sourceReservation)
	c.sendReservation(state, chunk, source, isLastAttempt)
	return true
}

// sendReservation asks source to send a sample chunk in its slot. That replaces an earlier reservation's time.
func (c *Confirmer) sendReservation(state *roundState, chunk *chunkState, source *core.Peer, isLastAttempt bool) {
	fetch := &chunk.fetch
	chunk.expectedAt = max(fetch.slotAt+c.predictDelay(state, chunk, source), c.context.Now+state.getRoundTrip(source))
	control := c.editControl(state, source)
	if isLastAttempt || state.isBehindQueue() {
		control.IsLastAttempt = true
	}
	control.Reserve = append(control.Reserve, chunk.getIndex())
	delay := max(0, fetch.slotAt-c.context.Now-state.getRoundTrip(source))
	control.ReserveDelays = append(control.ReserveDelays, uint32(delay.Milliseconds()))
}

// listHolders returns the members that can be asked for column without an announcement. A request makes
// a temporary custodian download the column, so they are left out while the hubs respond. Otherwise they are
// preferred, because every member finds the last custodians of a thin column.
func (c *Confirmer) listHolders(column int) []*core.Peer {
	holders := c.overlay.ListCustodians(column)
	if !c.overlay.GetThinColumns().Has(column) {
		return holders
	}
	isCustodian := func(peer *core.Peer) bool { return peer.Record.Columns.Has(column) }
	if c.overlay.CanRelyOnHubs() {
		return slices.DeleteFunc(holders, func(peer *core.Peer) bool { return !isCustodian(peer) })
	}
	if temporary := slices.DeleteFunc(slices.Clone(holders), isCustodian); len(temporary) >= minSourceCount {
		return temporary
	}
	return holders
}

// chooseSampleSource returns a custodian or a hub that was not asked for a chunk, or nil.
func (c *Confirmer) chooseSampleSource(state *roundState, chunk *chunkState, isLastAttempt bool) *core.Peer {
	source := c.chooseReservation(state, chunk, c.listHolders(chunk.column))
	// Hubs serve their share of the samples, preferably of the trees that they head.
	state.fullCustodyCredit += c.overlay.GetCapacity().FullSampleShare
	// Behind a queue, a second attempt doubles the wait, and hubs need the fewest packets.
	// A last attempt cannot be declined, and would overload a member whose uplink is the limit.
	prefersHub := (state.isBehindQueue() || isLastAttempt && c.getUploadExcess(state) > 0) && c.overlay.CanRelyOnHubs()
	excluded := chunk.fetch.tried
	if prefersHub && isLastAttempt {
		excluded = chunk.fetch.pending
	}
	hub, isHead := c.chooseHub(state, chunk, excluded)
	isCreditExceeded := state.fullCustodyCredit > maxHubCredit && c.overlay.GetCapacity().AreHubCopiesAwaited
	if hub != nil && (source == nil || state.isDoubtful(source) && !state.isDoubtful(hub) || prefersHub || isHead && state.fullCustodyCredit > 0 || isCreditExceeded) {
		source = hub
		state.fullCustodyCredit--
	}
	return source
}

// chooseHub returns a responsive hub that is not in excluded, or nil, and
// whether it heads the chunk's tree. The others get the chunk later.
func (c *Confirmer) chooseHub(
	state *roundState, chunk *chunkState, excluded []*core.Peer,
) (hub *core.Peer, isHead bool) {
	hubs := slices.DeleteFunc(c.overlay.ListFullCustody(), func(hub *core.Peer) bool {
		return slices.Contains(excluded, hub)
	})
	head := c.overlay.GetPlan().GetHub(assignment.GetTree(chunk.column, chunk.stripe))
	for _, hub := range hubs {
		if hub.ID == head.NodeID && !state.isDoubtful(hub) && !c.overlay.IsAvoided(hub.ID) {
			return hub, true
		}
	}
	return c.chooseSource(state, hubs), false
}

// chooseReservation returns the candidate with the fewest pending chunks for its
// capacity, or nil.
func (c *Confirmer) chooseReservation(state *roundState, chunk *chunkState, candidates []*core.Peer) *core.Peer {
	plan := c.overlay.GetPlan()
	var best *core.Peer
	bestCost := 0.0
	for _, peer := range candidates {
		if slices.Contains(chunk.fetch.tried, peer) {
			continue
		}
		load := c.context.Random.Float64()
		if peerState := state.peers[peer]; peerState != nil {
			load += float64(peerState.pendingCount)
			if peerState.hasDeclined {
				load += declinedLoad
			}
		}
		cost := load*float64(peer.Record.Columns.Len())/plan.MeanColumnCount/plan.GetWeight(plan.GetUplink(peer.Record)) +
			float64(c.predictDelay(state, chunk, peer)+c.engine.GetPenalty(peer)+state.getSilencePenalty(peer))/float64(delayPerLoad)
		if best == nil || cost < bestCost {
			best, bestCost = peer, cost
		}
	}
	return best
}

// predictDelay returns how long after its slot a member can deliver a sample chunk.
func (c *Confirmer) predictDelay(state *roundState, chunk *chunkState, member *core.Peer) time.Duration {
	isRelay := member.Record.IsFullCustody() || state.isRelay(member.Record, chunk)
	readyAfter := max(state.getRelayDelay(chunk), state.getSlotDelay(member.Record, chunk, isRelay))
	if !isRelay {
		readyAfter += state.getHopTime(2)
	}
	sendTime := upload.GetTransferTime(state.chunkBytes, state.plan.GetUplink(member.Record))
	readyAt := max(state.releasedAt+readyAfter, c.context.Now+member.RoundTrip/2)
	return max(0, readyAt+sendTime+member.RoundTrip/2-max(chunk.fetch.slotAt, c.context.Now))
}
