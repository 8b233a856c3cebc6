package discovery

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

const (
	// sampleGrowthInterval is the time without a majority after which the sample has its next size.
	sampleGrowthInterval = 8 * time.Second
	// The dials to the first two sizes of the sample precede the overlay's, which use up every budget for seconds.
	maxEssentialDialCount = 2*minSampleSize + 1
)

// recordCheck decides when the node knows its own newest record: once most of a
// sample of the registry's other members have shown their copy of it. Time
// only makes the sample larger. A larger sample contains the smaller ones, so an
// isolated minority cannot succeed by drawing again.
//
// By chance, a minority of restored nodes can be most of one small sample. So below maxSampleSize,
// a member counts only once it has checked its directory against most of its own sample.
type recordCheck struct {
	*exchange
	// registry is that of the last check.
	registry   *membership.Registry
	sampleSize int
	grownAt    time.Duration
	// hasCheckedReply is the subset of hasReplied that had checked their directories.
	hasReplied, hasCheckedReply map[identity.NodeID]bool
	// hasReplyMajority is set once hasReplied has most of a sample, and
	// isDirectoryChecked once no peer has further custody records after that.
	hasReplyMajority, isDirectoryChecked bool
	// hasCheckedMajority is set once the check needs no further hasCheckedReply.
	hasCheckedMajority bool
	// hasIntactReply is the subset of hasReplied that reported diskIntact.
	hasIntactReply map[identity.NodeID]bool
	// hasReliableReply holds the voters that reported diskReadmitted or more.
	hasReliableReply map[identity.NodeID]bool
	// diskTrust is that of this node.
	diskTrust diskTrust
	// marginTimer starts once hasReliableReply has a quorum. It lets the intact voters' records reach the readmitted ones.
	marginTimer *core.Timer
	// nextRound follows the highest round that peers had reported when hasCheckedMajority was set.
	// sealedRound is the last round that was sealed as the newest, with a release time after this node's start.
	nextRound, sealedRound round.Number
}

func newRecordCheck(e *exchange) recordCheck {
	return recordCheck{
		exchange: e, sampleSize: minSampleSize,
		hasReplied: map[identity.NodeID]bool{}, hasCheckedReply: map[identity.NodeID]bool{}, hasIntactReply: map[identity.NodeID]bool{},
		hasReliableReply: map[identity.NodeID]bool{},
	}
}

func (c *recordCheck) observeSeal(header *round.Header) {
	if header.Number == c.context.NewestRound && c.context.Wall.Sub(header.ReleasedAt) <= c.context.Now {
		c.sealedRound = header.Number
	}
	c.checkCompletion()
}

func (c *recordCheck) knowsRound() bool {
	return max(c.context.NewestRound, c.advertiser.reportedRound) > 0
}

// awaitsIntactMembers reports whether this node and the members that replied may all have lost its record.
// A network that continues ends that wait, because it needs voters with intact disks, or the operator's confirmation of a launch.
func (c *recordCheck) awaitsIntactMembers(members memberSample) bool {
	if !c.advertiser.durable.IsRecovering || c.nextRound == 1 && c.sealedRound == 1 || c.hasMajority(members, c.hasIntactReply) {
		return false
	}
	// Seals alone can come from peers with newer backups.
	if c.marginTimer == nil && c.advertiser.hasSeenLiveRound && c.pollVoters(c.isReliableVoter) {
		c.marginTimer = c.context.After(c.context.Config.Interval, c.checkCompletion)
	}
	if c.marginTimer != nil && !c.marginTimer.IsPending() {
		return false
	}
	if !c.knowsRound() { // The network is new, unless a member has not started since the others were wiped.
		return c.replica.recordCount < len(c.registry.ListMembers())
	}
	return slices.ContainsFunc(members, func(id identity.NodeID) bool { return !c.hasReplied[id] })
}

// knowsStartedMembers reports whether a member without a record has never started: no peer has
// further records, and the directory has a quorum of voters that are known to have run.
// Wiped nodes that reach only each other have no header.
func (c *recordCheck) knowsStartedMembers() bool {
	committee := c.registry.GetCommittee()
	if !committee.IsList() { // The default committee includes members that never started.
		if c.context.Proof == nil {
			return false
		}
		committee = c.context.Proof.Committee
	}
	return c.context.NewestHeader != nil && c.puller.isIdle() && !c.puller.isGrowing() &&
		committee.GetQuorumStatus(c.context.Directory, func(*membership.Record) bool { return true }).Margin >= 0
}

func (c *recordCheck) collectReplies(members memberSample) {
	for _, id := range members {
		if remote := c.peerStates[id]; remote != nil && remote.isNode {
			c.hasReplied[id], c.hasCheckedReply[id] = true, c.hasCheckedReply[id] || !remote.isDirectoryUnchecked
			c.hasIntactReply[id] = c.hasIntactReply[id] || remote.diskTrust == diskIntact
		}
	}
	c.hasReplyMajority = c.hasReplyMajority || c.hasMajority(members, c.hasReplied) || members.hasMajority(maxSampleSize, c.hasReplied)
}

func (c *recordCheck) hasMajority(members memberSample, isCounted map[identity.NodeID]bool) bool {
	for size := minSampleSize; size <= c.sampleSize; size = 2*size + 1 {
		if members.hasMajority(size, isCounted) {
			return true
		}
	}
	return false
}

// isReportDue reports whether the record check of remote awaits a summary without IsDirectoryUnchecked, or with a higher diskTrust.
func (c *recordCheck) isReportDue(remote *peerState) bool {
	return c.isDirectoryChecked && remote.hasSentUnchecked && remote.isRecordUnconfirmed ||
		remote.isNode && remote.hasSentFirst && remote.diskTrust < diskIntact && remote.sentDiskTrust < c.diskTrust
}

// checkDirectory sets isDirectoryChecked when it is due, and tells the peers that await it.
func (c *recordCheck) checkDirectory() {
	if c.isDirectoryChecked || !c.hasReplyMajority || !c.puller.hasAllCustody() {
		return
	}
	c.isDirectoryChecked = true
	for _, remote := range c.orderedPeers {
		if c.isReportDue(remote) {
			c.sendSummary(remote, false)
		}
	}
}

// checkCompletion finishes the record check, or else dials the members that it lacks.
func (c *recordCheck) checkCompletion() {
	defer c.updateDiskTrust()
	defer c.checkDirectory()
	if c.advertiser.stage == stageConfirmed || c.replica.registry == nil {
		return
	}
	if c.registry == nil || c.puller.isGrowing() { // Members without a known record cannot be dialed yet.
		c.grownAt = c.context.Now
	}
	c.registry = c.replica.registry
	if c.context.Now-c.grownAt >= sampleGrowthInterval {
		c.sampleSize, c.grownAt = min(2*c.sampleSize+1, maxSampleSize), c.context.Now
	}
	members := c.sampler.getRegisteredSample()
	if c.replica.recordCount < len(c.registry.ListMembers()) && c.knowsStartedMembers() {
		members = c.sampler.getStartedSample()
	}
	c.collectReplies(members)
	dialedCount := c.sampleSize
	if c.advertiser.stage == stageUnconfirmed && (c.hasMajority(members, c.hasCheckedReply) || members.hasMajority(maxSampleSize, c.hasReplied)) {
		if !c.hasCheckedMajority {
			c.hasCheckedMajority, c.nextRound = true, c.advertiser.reportedRound+1
		}
		if !c.awaitsIntactMembers(members) {
			c.hasReplied, c.hasCheckedReply, c.hasIntactReply, c.hasReliableReply = nil, nil, nil, nil
			c.advertiser.advanceStage(stageConfirmed)
			return
		}
		if !c.knowsRound() { // The awaited members have no record, so no dial can reach them.
			c.grownAt = c.context.Now
			return
		}
		if c.sampleSize > minSampleSize { // Without intact members, no smaller sample can end the wait.
			dialedCount = maxSampleSize
		}
	}
	// Dials to members that are down would otherwise keep all dial slots of a slow uplink.
	for _, hasFailedDial := range []bool{false, true} {
		for index, id := range members.getPrefix(dialedCount) {
			if c.hasCheckedReply[id] || c.context.Peers.HasFailedDial(id) != hasFailedDial {
				continue
			}
			if index < maxEssentialDialCount && c.context.CustodyState.DefersAcceptance() {
				c.dialer.dialEssential(id)
			}
			c.dialer.dialSampleMember(id, c.sampleSize > minSampleSize)
		}
	}
	c.checkVoterQuorum()
}

// checkVoterQuorum lets the node accept rounds before the check ends, once the network seals them and a quorum of
// voters has replied. riseCheck has left its record with some of those.
func (c *recordCheck) checkVoterQuorum() {
	a := c.advertiser
	if !a.hasSeenLiveRound || !c.context.CustodyState.DefersAcceptance() || c.context.CustodyState.IsUnknown() {
		return
	}
	hasReplied := func(id identity.NodeID) bool {
		remote := c.peerStates[id]
		c.hasReplied[id] = c.hasReplied[id] || id == c.context.Config.NodeID || remote != nil && remote.isNode
		return c.hasReplied[id]
	}
	if c.pollVoters(hasReplied) {
		a.hasVoterQuorum = true
		a.updateCustodyState()
	}
}

func (c *recordCheck) isReliableVoter(id identity.NodeID) bool {
	if id == c.context.Config.NodeID {
		return c.diskTrust >= diskReadmitted
	}
	if remote := c.peerStates[id]; remote != nil && remote.isNode && remote.diskTrust >= diskReadmitted {
		c.hasReliableReply[id] = true
	}
	return c.hasReliableReply[id]
}

// pollVoters reports whether isCounted holds for a quorum of a committee. Otherwise it contacts the other voters,
// which report a later rise of their diskTrust by themselves.
func (c *recordCheck) pollVoters(isCounted func(identity.NodeID) bool) bool {
	var awaited []identity.NodeID
	for _, committee := range c.listCommittees() {
		status := committee.GetQuorumStatus(c.context.Directory, func(voter *membership.Record) bool {
			if isCounted(voter.NodeID) {
				return true
			}
			awaited = append(awaited, voter.NodeID)
			return false
		})
		if status.Margin >= 0 {
			return true
		}
	}
	for _, id := range c.rotateVoters(awaited) {
		if remote := c.peerStates[id]; id != c.context.Config.NodeID && (remote == nil || !remote.isNode) {
			c.requestSummary(id)
		}
	}
	return false
}

// listProblems leaves out a node without peers, which has another problem, and one that only awaits the network's first round.
func (c *recordCheck) listProblems() []health.Problem {
	if !c.context.CustodyState.IsUnknown() || c.context.CustodyState.IsProvisional() || c.sampleSize < maxSampleSize || c.hasReplyMajority && !c.knowsRound() {
		return nil
	}
	return []health.Problem{health.CatchingUp.NewProblem("This node accepts no round yet, because its disk is new or restored, " +
		"and too few members with intact disks have answered which columns it has advertised.")}
}
