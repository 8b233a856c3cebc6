package overlay

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// The next poll follows after 1/pollDivisor of the time to the next release, and at least minPollPeriod.
	pollDivisor   = 3
	minPollPeriod = 200 * time.Millisecond
	// An early poll allows 1/marginDivisor of that time for the replies, since a slow hub may still be receiving the last round.
	marginDivisor = 12
	// Each poll covers all hubs and polledMemberCount random members.
	polledMemberCount = 32
	// Members have an outage if minSilentCount of those polled in a round, and 1/silentShareDivisor of the last poll, are silent.
	minSilentCount     = 4
	silentShareDivisor = 16
	// outageReviewDelay lets one report cover the peers that time out together.
	outageReviewDelay = 30 * time.Millisecond
)

// outageMonitor is the publisher's state behind its reports.
type outageMonitor struct {
	// polledMembers were pinged at polledAt, and unreportedMembers since the last release or report of an outage.
	polledMembers, unreportedMembers []*core.Peer
	polledAt                         time.Duration
	// checkedUntil is when all members have had the time to answer the check that follows a report of an outage.
	checkedUntil time.Duration
	// reportedRound is the round after which reviewOutages last sent a report.
	reportedRound round.Number
	reviewTimer   *core.Timer
	faults        hubFaults
}

// getTimeToRelease is negative if the next round is overdue.
func (o *Overlay) getTimeToRelease() time.Duration {
	return o.context.NewestRoundSeenAt + o.context.Config.Interval - o.context.Now
}

// isMonitoring is false in the first quarter of an interval, in which the round delays replies, and while no rounds are released.
func (o *Overlay) isMonitoring() bool {
	context, remaining := o.context, o.getTimeToRelease()
	return o.isActivePublisher() && context.Config.Design == core.DesignForest && context.GetChainHeight() > 0 &&
		remaining > -context.Config.Interval && remaining < context.Config.Interval*3/4 && !o.isCongested()
}

// pollPeers pings the hubs and some members, and repeats.
func (o *Overlay) pollPeers() {
	context, m := o.context, &o.monitor
	context.After(max(minPollPeriod, min(o.getTimeToRelease().Abs(), context.Config.Interval)/pollDivisor), o.pollPeers)
	if !o.isMonitoring() {
		return
	}
	o.reviewOutages()
	if m.polledAt < context.NewestRoundSeenAt {
		m.unreportedMembers = nil
	}
	m.polledMembers, m.polledAt = nil, context.Now
	peers, margin := context.Peers.List(), max(pollMargin, o.getTimeToRelease()/marginDivisor)
	for _, index := range context.Random.Perm(len(peers)) {
		switch peer := peers[index]; {
		case peer.Record == nil || peer.IsSuspect || peer.IsRelayed || context.IsConstrained(peer.Record):
		case peer.Record.IsFullCustody():
			context.Peers.CheckLiveness(peer, margin)
		case len(m.polledMembers) < polledMemberCount && peer.KeptAliveAt > 0:
			context.Peers.CheckLiveness(peer, margin)
			if m.polledMembers = append(m.polledMembers, peer); context.Now > m.checkedUntil && !slices.Contains(m.unreportedMembers, peer) {
				m.unreportedMembers = append(m.unreportedMembers, peer)
			}
		}
	}
	context.After(minPollPeriod, o.reviewOutages)
}

func (o *Overlay) scheduleOutageReview() {
	if o.context.Config.IsPublisher && !o.monitor.reviewTimer.IsPending() {
		o.monitor.reviewTimer = o.context.After(outageReviewDelay, o.reviewOutages)
	}
}

// reviewOutages sends a report after a change, and once in each round while a hub has failed.
func (o *Overlay) reviewOutages() {
	context, m := o.context, &o.monitor
	if !o.isMonitoring() || m.polledAt < context.NewestRoundSeenAt || !o.reachesMostMembers() {
		return
	}
	previous := o.listFailedHubs()
	o.reviewHubFaults(previous)
	failed := o.findFailedHubs(previous)
	isNewOutage := slices.ContainsFunc(failed, func(id identity.NodeID) bool { return !slices.Contains(previous, id) }) ||
		countPeers(m.unreportedMembers, isSuspect) >= minSilentCount && silentShareDivisor*countPeers(m.polledMembers, isSuspect) >= len(m.polledMembers)
	if isNewOutage {
		// Later polls would otherwise find further members of the same outage, and report it again.
		m.unreportedMembers, m.checkedUntil = nil, context.Now+2*minPollPeriod
		o.CheckPeers(m.polledAt)
	}
	if isNewOutage || !slices.Equal(failed, previous) || len(failed) > 0 && m.reportedRound != context.GetChainHeight() {
		m.reportedRound = context.GetChainHeight()
		o.sendOutageReport(&wire.OutageReport{HubPrefixes: encodeHubs(failed), IsNewOutage: isNewOutage})
	}
}

// reachesMostMembers is false if the outage may be that of the publisher's own link.
func (o *Overlay) reachesMostMembers() bool {
	answeredCount := countPeers(o.monitor.polledMembers, func(peer *core.Peer) bool { return peer.HeardAt > o.monitor.polledAt })
	peers := o.context.Peers.List()
	return 2*answeredCount > min(polledMemberCount, o.plan.MemberCount) && 2*countPeers(peers, isSuspect) < len(peers)
}

func isSuspect(peer *core.Peer) bool { return peer.IsSuspect }

func countPeers(peers []*core.Peer, isCounted func(*core.Peer) bool) (count int) {
	for _, peer := range peers {
		if isCounted(peer) {
			count++
		}
	}
	return count
}

// findFailedHubs returns the lost and the excluded hubs. One of previous stays failed until it is connected in the first
// half of an interval, when its relays have the time to return, or at a round's first review, which may be later.
func (o *Overlay) findFailedHubs(previous []identity.NodeID) (failed []identity.NodeID) {
	peers := o.context.Peers
	for _, record := range o.context.Directory.ListFullCustody() {
		id := record.NodeID
		isFailed := o.plan.IsHub(id) && isLost(peers, id)
		if slices.Contains(previous, id) {
			isLate := o.getTimeToRelease() < o.context.Config.Interval/2 && o.monitor.reportedRound == o.context.GetChainHeight()
			isFailed = isLost(peers, id) || peers.Get(id) == nil || isLate
		}
		if (isFailed || o.isExcluded(id)) && len(failed) < wire.MaxFailedHubCount {
			failed = append(failed, id)
		}
	}
	return failed
}

// sendOutageReport numbers and signs report, and floods it.
func (o *Overlay) sendOutageReport(report *wire.OutageReport) {
	context := o.context
	report.Round, report.Sequence = context.GetChainHeight(), o.outages.report.GetSequence()+1
	report.Signature = ed25519.Sign(context.Config.PrivateKey, o.getSignedMessage(report))
	for _, peer := range context.Peers.List() {
		if peer.Record != nil && !peer.IsSuspect {
			context.Send(peer.ID, report)
		}
	}
	o.applyOutageReport(context.Config.NodeID, report)
}
