package link

import (
	"cmp"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// maxBusyCount bounds how often a probe yields to other uploads.
	maxBusyCount = 10
	// firstResultTimeout is how long backfill yields to the first downlink probes.
	firstResultTimeout = 20 * time.Second
	// probeSpread bounds the random delay of a probe whose cause many nodes see.
	probeSpread = 2 * time.Second
	// An uplink that passes no ping is at least blockedRatio times slower than assumed,
	// or slowBlockedRatio times once no more than core.SlowUplink is assumed.
	blockedRatio, slowBlockedRatio = 8, 2
	// Below minAssumedUplink, a round's requests or a TCP flow cause losses at any estimate.
	minAssumedUplink = 150e3
	// Below slowDownlink, the chunks in flight take longer together than a stall does.
	slowDownlink = 1e6
	// Few uplinks are faster than their downlinks by more than these ratios.
	maxUplinkRatio, maxHubUplinkRatio = 8, 2
	// overloadedProbePeriod separates the probes of a node that is overloaded in every round.
	overloadedProbePeriod = 2 * time.Minute
	// A sample of an overflow can count the losses of the last stallLossPeriod.
	stallLossPeriod = 2 * time.Second
	// The probes of each direction take 1/congestedProbeRatio of a congested uplink.
	congestedProbeRatio = 16
	// storedHoldTime is how long a stored rate counts as having held.
	storedHoldTime = time.Minute
)

// directionState is what the meter knows of one direction.
type directionState struct {
	estimate
	schedule
	// isConfirmed is set from a confirmed probe until the estimate changes.
	isConfirmed bool
	// isSuspect is set from a delayed round until a confirmed probe.
	isSuspect bool
}

// hasRaisedRate reports whether d is unmeasured on a publisher that assumes more than core.InitialLinkRate.
func (d *directionState) hasRaisedRate() bool {
	return !d.isMeasured() && d.getInitialRate() > core.InitialLinkRate
}

// Meter is the core.Component that measures the link's capacity.
type Meter struct {
	refusals      refusalRate
	context       *core.Context
	scheduler     *upload.Scheduler
	responder     responder
	advertisement advertisement
	congestion    congestion
	lossCheck     lossCheck
	directions    [2]directionState
	// isStarted is set once the stored rates are read.
	isStarted bool
	// isNetworkLocal is set if the rounds come from this node's LAN, which is then the link to measure.
	isNetworkLocal bool
	// exhaustedPeerCount is the number of peers at the last probe, if that needed more, or else 0.
	exhaustedPeerCount int
	// replyReceivedAt is when a requested chunk last arrived on a stream.
	replyReceivedAt time.Duration
	// priorSentBytes is the scheduler's SentBytes at the start of running.
	priorSentBytes int
	// busyCount is the number of times that the next probe was postponed.
	busyCount int
	// running is the probe in progress, or nil.
	running *probe
	timer   *core.Timer
}

// NewMeter returns a meter that continues from the stored rates, if there are any.
func NewMeter(context *core.Context, scheduler *upload.Scheduler) *Meter {
	unknown := directionState{estimate: newEstimate(0)}
	unknown.initialRate = context.Config.GetInitialLinkRate()
	return &Meter{
		context: context, scheduler: scheduler, advertisement: advertisement{context: context},
		responder:  responder{context: context, bursts: map[identity.NodeID]*incomingBurst{}},
		directions: [2]directionState{unknown, unknown}, congestion: congestion{context: context},
		lossCheck: lossCheck{context: context},
	}
}

// HandleEvent implements core.Component.
func (m *Meter) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		m.context.After(firstResultTimeout, m.context.Link.MarkMeasurementOverdue)
		m.assumeRecordedUplink()
		job := &readJob{}
		m.context.StartJob(job, func() { m.start(job.rates) })
	case core.DirectoryChanged:
		// After a start from an old disk, only the peers have the record that states a slow uplink.
		own := event.Directory.GetRecord(m.context.Config.NodeID)
		if m.isStarted && m.directions[uplink].getRate(m.context.Now) == 0 && m.context.IsConstrained(own) {
			m.RestoreRates(own)
		}
		m.congestion.updateShaping()
	case core.PeerConnected:
		m.handleConnection()
	case core.PeerDisconnected:
		delete(m.responder.bursts, event.Peer)
	case core.RoundActivated:
		m.scheduler.SetPaused(false)
		m.isNetworkLocal = isNetworkLocal(m.context)
		m.updateRates()
	case core.LinkSampled:
		m.addSample(event)
	case core.ConnectionRefused:
		m.addRefusal(event.ReceivedBytes)
	case core.MessageReceived:
		if m.running != nil {
			m.running.handleMessage(event.Peer, event.Message)
		}
		if chunk, isChunk := event.Message.(*wire.Chunk); isChunk && chunk.RequestId != 0 {
			m.replyReceivedAt = m.context.Now
		}
		m.answerProbe(event.Peer, event.Message)
	}
}

// assumeRecordedUplink bounds the dials that start before the stored rates are read.
func (m *Meter) assumeRecordedUplink() {
	own := m.context.Directory.GetRecord(m.context.Config.NodeID)
	if own != nil && own.UplinkBitsPerSecond < core.SlowUplink {
		m.context.Link.SetProvisionalRates(core.LinkRates{Uplink: own.UplinkBitsPerSecond})
	}
}

func (m *Meter) start(stored core.LinkRates) {
	m.isStarted, m.isNetworkLocal = true, stored == core.LinkRates{}
	if stored.Uplink > 0 && stored.Uplink < core.SlowUplink {
		m.congestion.recordLoss() // The handshakes of a restart come before any evidence.
	}
	for index, rate := range [...]int64{uplink: stored.Uplink, downlink: stored.Downlink} {
		d := &m.directions[index]
		d.schedule = newSchedule(m.context.Now)
		if rate > 0 {
			// The first probe waits until the node has reconnected.
			d.estimate, d.heldRate, d.isConfirmed = newEstimate(rate), rate, true
			d.heldSince -= storedHoldTime
			d.dueAt += minHoldTime + m.drawDelay(storedHoldTime/4)
		}
	}
	m.updateRates()
}

// RestoreRates continues from the rates of the node's earlier record, if the stored
// ones were lost with its disk. It has peers and custody to serve at once, so
// core.InitialLinkRate would congest a slower link before a probe succeeds.
func (m *Meter) RestoreRates(record *membership.Record) {
	for index, rate := range [...]int64{uplink: record.UplinkBitsPerSecond, downlink: record.DownlinkBitsPerSecond} {
		if d := &m.directions[index]; !d.isMeasured() && rate > 0 && rate < core.InitialLinkRate {
			d.estimate, d.heldRate, d.isConfirmed = newEstimate(rate), rate, true
		}
	}
	if m.context.IsConstrained(record) {
		m.congestion.extendCongestion()
	}
	m.updateRates()
}

// handleConnection repeats a probe that had too few peers once there are twice as many.
func (m *Meter) handleConnection() {
	if m.running != nil {
		m.running.handshakeCount++
	}
	if m.exhaustedPeerCount > 0 && len(m.context.Peers.List()) >= 2*m.exhaustedPeerCount {
		m.exhaustedPeerCount = 0
		m.requestProbes()
		m.scheduleProbe()
	}
}

func (m *Meter) addSample(sample core.LinkSampled) {
	if m.context.Load.IsOverloaded() {
		return // Packets wait in the socket, overflow it, and are read in batches.
	}
	if (sample.IsCongested || sample.IsOverflow && !sample.IsUplink) && m.isHub() && m.context.Load.WasOverloadedWithin(stallLossPeriod) {
		return // The socket may have dropped those packets, and no probe corrects the estimate while rounds overlap.
	}
	d, rate := &m.directions[downlink], sample.RemoteRate
	if sample.IsUplink {
		d = &m.directions[uplink]
	}
	if m.isNetworkLocal || sample.IsCongested {
		rate = sample.Rate
	}
	if estimate := m.context.Link.GetDownlink(); !sample.IsUplink && estimate < slowDownlink && 4*rate > 3*estimate &&
		isAtLeast(estimate, rate) {
		m.context.Link.MarkDownlinkFull(m.context.Now + probeTimeout)
	}
	// The samples of one round are combined.
	window := m.context.Config.Interval / 2
	switch {
	case sample.IsLossy || sample.IsSaturated:
		if m.congestion.recordLoss(); m.congestion.isOverflow(sample.IsSaturated) && !m.lossCheck.isLossRefuted() {
			m.lowerAssumedUplink()
			m.lowerMeasuredUplink(sample.IsSaturated, window)
		}
		if (!m.isHub() || !d.isMeasured()) && m.congestion.needsLossCheck() {
			m.lossCheck.startCheck()
		}
	case sample.IsCongested:
		m.addCongestion(rate, window)
	case sample.IsOverflow && m.areStreamsIdle(sample.IsUplink) && 2*rate > sample.Rate:
		if !sample.IsUplink {
			// Yielding further to unresponsive traffic would only miss the deadline.
			rate = max(rate, m.context.Config.GetRequiredDownlink(custody.MinGroupCount+sampling.SampleCount))
		}
		d.addOverflow(m.context.Now, rate, window)
	default:
		d.addDelivery(m.context.Now, rate, window)
	}
	m.updateRates()
}

// lowerAssumedUplink handles an uplink that is too congested for its first measurement.
func (m *Meter) lowerAssumedUplink() {
	assumed, ratio := m.context.Link.GetUplink(), int64(blockedRatio)
	if assumed <= core.SlowUplink {
		ratio = slowBlockedRatio
	}
	if up := &m.directions[uplink]; !up.isMeasured() && assumed/ratio >= minAssumedUplink {
		lowest := min(up.getRegularRate(m.context.Now)/slowBlockedRatio, assumed)
		up.addOverflow(m.context.Now, max(assumed/ratio, lowest), 0)
	}
}

// lowerMeasuredUplink lowers a rate that losses keep contradicting, since they also make the probes fail.
// It stays above the deliveries within window. A hub's losses may all be in its receivers' queues.
func (m *Meter) lowerMeasuredUplink(isSaturated bool, window time.Duration) {
	switch up, rate := &m.directions[uplink], m.context.Link.GetUplink(); {
	case !up.isMeasured() || m.isHub():
	case rate > maxShapingRate && isSaturated && m.congestion.lossCount >= fallingLossCount,
		rate > blockedRatio*maxShapingRate && m.congestion.lossCount >= sustainedLossCount:
		up.lowerUpperBound(m.context.Now, rate/blockedRatio, window)
	case rate > maxShapingRate && (isSaturated || m.congestion.isLossLasting()):
		up.lowerUpperBound(m.context.Now, rate/slowBlockedRatio, window)
	case (isSaturated || m.congestion.isLossLasting()) && rate/slowBlockedRatio >= minAssumedUplink:
		up.addOverflow(m.context.Now, rate/slowBlockedRatio, window)
	}
}

// addCongestion takes the rate of all packets on an overflowing downlink. Below the
// rate that the deadlines need, the node's traffic is not what fills the link.
func (m *Meter) addCongestion(rate int64, window time.Duration) {
	if rate >= m.context.Config.GetRequiredDownlink(custody.MinGroupCount+sampling.SampleCount) {
		m.directions[downlink].addOverflow(m.context.Now, rate, window)
		m.context.Link.MarkDownlinkFull(m.context.Now + probeTimeout/2)
	}
}

// areStreamsIdle reports whether datagrams, which are all that a sample counts, are most of the node's traffic.
func (m *Meter) areStreamsIdle(isUplink bool) bool {
	replyAt := m.replyReceivedAt
	if isUplink {
		replyAt = m.scheduler.ReplySentAt
	}
	return (m.context.IsRoundInProgress() || len(m.context.ActiveRounds) > 0) && m.context.Now-replyAt > probeTimeout
}

// updateRates passes the estimates to core.Link and the record, and schedules the next probe.
func (m *Meter) updateRates() {
	if !m.isStarted {
		return
	}
	var measured, provisional [2]int64
	for index := range m.directions {
		d := &m.directions[index]
		provisional[index] = d.getRate(m.context.Now)
		if d.isMeasured() {
			measured[index] = provisional[index]
		}
		if d.observeRate(m.context.Now, provisional[index]) && d.isConfirmed {
			m.requestProbes() // Most causes change both directions.
		}
	}
	m.context.Link.SetMeasuredRates(core.LinkRates{Uplink: measured[uplink], Downlink: measured[downlink]})
	m.context.Link.SetProvisionalRates(core.LinkRates{Uplink: provisional[uplink], Downlink: provisional[downlink]})
	up, down := &m.directions[uplink], &m.directions[downlink]
	m.congestion.updateShaping()
	m.advertisement.reviewRates(up.isConfirmed && down.isConfirmed, up.isMeasured() || up.upper.rate > 0)
	m.scheduleProbe()
}

// requestProbes has both directions confirmed again.
func (m *Meter) requestProbes() {
	for index := range m.directions {
		m.directions[index].isConfirmed = false
		m.directions[index].requestProbe(m.context.Now + m.drawDelay(probeSpread))
	}
}

// CheckRates probes each direction after a delayed round, unless that round has filled it.
func (m *Meter) CheckRates() {
	at := m.context.Now + m.drawDelay(probeSpread)
	for index := range m.directions {
		d := &m.directions[index]
		if d.isConfirmed && d.hasDelivered(m.context.Now, m.context.Config.Interval/4) {
			continue
		}
		d.isSuspect = d.requestCheck(at, m.context.Config.GetVerdictTimeout()*2/3) || d.isSuspect
	}
	m.updateRates()
}

func (m *Meter) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(1 + m.context.Random.Int64N(int64(limit)))
}

func (m *Meter) answerProbe(peer identity.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.ProbeRequest:
		if m.context.Peers.Get(peer).Record != nil {
			m.responder.handleRequest(peer, message, m.running.countUnreportedBytes(peer))
		}
	case *wire.Probe:
		if m.context.Peers.Get(peer).Record != nil && !message.IsRequested {
			m.responder.handleSegment(peer, message)
		}
	}
}

func (m *Meter) getDueTime(measured direction) time.Duration {
	d := &m.directions[measured]
	dueAt := d.getDueTime(d.probeBytes)
	if link := m.context.Link; link.IsUplinkCongested() {
		sentBytes := probeOverheadBytes
		if measured == uplink {
			sentBytes += d.probeBytes
		}
		dueAt = max(dueAt, d.probedAt+congestedProbeRatio*upload.GetTransferTime(sentBytes, link.GetUplink()))
	}
	return dueAt
}

func (m *Meter) scheduleProbe() {
	m.timer.Stop()
	if m.running != nil {
		return
	}
	next := uplink
	if m.getDueTime(downlink) < m.getDueTime(uplink) {
		next = downlink
	}
	m.timer = m.context.After(max(0, m.getDueTime(next)-m.context.Now), func() { m.startProbe(next) })
}

// startProbe waits for an idle uplink, because other uploads would change the queue
// between the ping and the burst. Too low an estimate keeps the scheduler busy
// forever, so it is paused after a few attempts, and at once if that estimate is core.InitialLinkRate.
func (m *Meter) startProbe(measured direction) {
	d := &m.directions[measured]
	mayStayBusy := !m.context.Link.IsUplinkKnown() && d.getInitialRate() == core.InitialLinkRate
	isUplinkFree := m.scheduler.IsIdle() || m.busyCount >= maxBusyCount || mayStayBusy && !m.isSlowUplinkInUse()
	if !isUplinkFree || m.context.GetIdleDelay(probeTimeout/2) > 0 || !m.trySpendProbe(d) {
		m.busyCount++
		d.dueAt = m.context.Now + m.drawDelay(min(2*seriesSpacing, m.context.Config.GetBackgroundInterval()/4))
		m.scheduleProbe()
		return
	}
	started := &probe{
		context: m.context, direction: measured, totalBytes: d.probeBytes, onFinished: m.finishProbe,
		peerRate:       d.peakRate,
		usesLocalPeers: m.isNetworkLocal && isNetworkLocal(m.context), yieldsToQueue: d.isConfirmed && !d.isSuspect,
	}
	if !started.start() {
		m.timer = m.context.After(probeTimeout, m.scheduleProbe)
		return
	}
	m.running, m.busyCount, m.exhaustedPeerCount, m.priorSentBytes = started, 0, 0, m.scheduler.SentBytes
	// On a congested uplink a probe takes seconds, which no read can spare.
	m.scheduler.SetPaused(!m.scheduler.IsIdle() && !m.context.Link.IsUplinkCongested())
	if started.lacksPeers {
		m.exhaustedPeerCount = len(m.context.Peers.List())
	}
}

// isSlowUplinkInUse reports whether replies are leaving on an uplink on which a probe would pause them for seconds.
func (m *Meter) isSlowUplinkInUse() bool {
	return m.context.Link.GetUplink() <= core.SlowUplink && m.context.Now-m.scheduler.ReplySentAt < probeTimeout
}

// trySpendProbe reports whether the node has the CPU time for a probe. If rounds overload it, most
// results are distorted, and their repetitions would take all the time between rounds.
func (m *Meter) trySpendProbe(d *directionState) bool {
	c := m.context
	isBusy := c.Link.IsAdvertisementKnown() && c.Load.WasOverloadedWithin(2*c.Config.GetBackgroundInterval())
	return (!isBusy || c.Now-d.probedAt > overloadedProbePeriod) && c.Load.TrySpend(core.CostProbe)
}

func (m *Meter) finishProbe(arrivals []arrival) {
	now, finished := m.context.Now, m.running
	d := &m.directions[finished.direction]
	m.running = nil
	m.scheduler.SetPaused(false)
	result := probeResult{dispersion: finished.timeBurst(), hasLagged: finished.hasLagged(), isHub: m.isHub()}
	for _, arrived := range arrivals {
		result.arrivedBytes += arrived.bytes
	}
	result.minRate = m.getLowestProvableRate(finished, result.isRegular)
	outcome, cost := outcomeUnconfirmed, 1.0
	if result.arrivedBytes > 0 && !m.context.IsRoundInProgress() {
		outcome = d.addProbe(now, result)
	}
	// Small probes confirm any low rate, and the whole network plans with that of a hub.
	if 2*d.streak.rate < d.getProbedRate() || m.isHub() && d.streak.rate < max(core.InitialLinkRate, d.getInitialRate()/2) {
		d.probeBytes = max(d.probeBytes, d.streak.getProofBytes())
	}
	if finished.direction == uplink && finished.isQueued() && !d.isMeasured() {
		// The queue's other packets spread a burst of the usual size.
		d.probeBytes = max(d.probeBytes, getProbeBytes(2*d.getRegularRate(now)))
	}
	if finished.isUplinkBlocked {
		m.congestion.recordLoss()
		m.lowerAssumedUplink()
	}
	if result.arrivedBytes == 0 || outcome == outcomeTooSmall {
		cost = pingCost
	}
	d.chargeProbe(now, finished.totalBytes, cost)
	d.observeRate(now, d.getRate(now))
	switch outcome {
	case outcomeTooSmall:
	case outcomeChanged:
		d.isConfirmed, d.isRoutine = false, false
		d.continueSeries(now, m.context.Random.Float64()/2, maxProbePeriod)
	case outcomeUnconfirmed:
		d.isConfirmed = d.isConfirmed && d.heldSince < now
		// Retries back off no further than the rate has held.
		d.continueSeries(now, 2*m.context.Random.Float64(), min(max(seriesSpacing, (now-d.heldSince)/8), maxProbePeriod))
	case outcomeConfirmed:
		d.isConfirmed, d.isSuspect = true, false
		exactProbeBytes := 0
		if isInAgreement(d.regular.rate, d.getRate(now)) && !finished.lacksPeers && !finished.isQueued() {
			exactProbeBytes = finished.totalBytes
		}
		d.finishSeries(now, m.isHub(), exactProbeBytes)
		m.isNetworkLocal = m.isNetworkLocal && isNetworkLocal(m.context)
	}
	if finished.direction == uplink {
		m.checkAsymmetry()
	}
	m.updateRates()
}

func (m *Meter) isHub() bool { return m.context.Custody.GetCurrentCount() == round.ColumnCount }

// checkAsymmetry sizes a probe of an implausibly slow downlink by the uplink. The
// peers' delays spread a small burst, which would confirm any low rate.
func (m *Meter) checkAsymmetry() {
	up, down, maxRatio := &m.directions[uplink], &m.directions[downlink], int64(maxUplinkRatio)
	if m.isHub() {
		maxRatio = maxHubUplinkRatio
	}
	if rate := down.getProbedRate(); up.isMeasured() && rate > 0 && up.getProbedRate() > maxRatio*rate {
		// The downlink may really be that slow, and the burst must then not block it beyond probeTimeout.
		down.probeBytes = max(down.probeBytes, min(getProbeBytes(up.getProbedRate()/2), countBytes(rate, probeTimeout)))
		down.requestProbe(m.context.Now)
	}
}

// getLowestProvableRate returns probeResult.minRate. Any burst that filled the link is
// better than core.InitialLinkRate, but only an undisturbed one lowers a measured rate.
func (m *Meter) getLowestProvableRate(finished *probe, isRegular bool) int64 {
	d := &m.directions[finished.direction]
	isFallPlausible := isRegular || d.isSuspect || d.upper.rate > 0
	mayUplinkBeSlow := m.context.Link.GetUplink() < core.SlowUplink || m.directions[uplink].upper.rate > 0 ||
		!m.context.Link.IsUplinkKnown() && finished.isQueued()
	isShared := finished.direction == uplink && m.scheduler.SentBytes-m.priorSentBytes > finished.totalBytes/2
	switch {
	case d.isMeasured() && (finished.isDisturbed() || isShared || !isFallPlausible):
		return maxRate
	case finished.hasLagged(): // Not even a first result may be low for that reason.
		return max(d.lower.rate, d.getInitialRate())
	case d.hasRaisedRate():
		// Such rounds keep the members' queues busy, which spreads a burst of any size. One wrong
		// result would delay them for seconds, so only a streak proves less than half.
		assumed := cmp.Or(d.upper.rate, d.getInitialRate())
		if isRegular && !isShared && !finished.isDisturbed() {
			assumed /= 2
		}
		return max(d.lower.rate, assumed)
	case finished.direction == downlink && mayUplinkBeSlow && (finished.isDisturbed() || !isRegular):
		// The small burst that a slow uplink suggests is spread by any other download. The
		// result must leave the capacity for a higher custody count, or for a backlog.
		return max(d.lower.rate, 2*m.context.Config.GetRequiredDownlink(custody.MinGroupCount+sampling.SampleCount))
	case m.context.Now-d.lower.at < m.context.Config.Interval:
		return d.lower.rate
	case finished.direction == downlink && !isRegular:
		// The peers' own queues may have spread the burst. An overflow has shown what the link carries.
		return d.upper.rate / 2
	default:
		return 0
	}
}
