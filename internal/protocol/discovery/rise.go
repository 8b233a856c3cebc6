package discovery

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
)

// riseCheck decides when a rise of the custody count survives the loss of this node's disk:
// once most members of every sample have stored its record. Each later record check asks one of them.
// Every quorum of voters must include one that has, too, because its replies end the wait for that check.
type riseCheck struct {
	*exchange
	// hasStored holds the members whose disks have a record with groupCount.
	groupCount int
	hasStored  map[identity.NodeID]bool
}

// checkCompletion finishes a pending rise, or else contacts the members that it lacks.
func (c *riseCheck) checkCompletion() {
	advertisement := c.advertiser.durable
	if len(advertisement.HistoryBeforeRise) == 0 || c.advertiser.stage != stageConfirmed || c.puller.isGrowing() {
		return
	}
	if count := advertisement.Schedule.History.GetCurrentCount(); count != c.groupCount {
		c.groupCount, c.hasStored = count, map[identity.NodeID]bool{}
	}
	members := c.sampler.getStartedSample()
	for _, id := range slices.Concat(members, c.listAwaitedVoters()) {
		remote := c.peerStates[id]
		c.hasStored[id] = c.hasStored[id] || remote != nil && c.hasStoredRecord(remote)
		switch {
		case c.hasStored[id]:
		case remote == nil:
			c.dialer.dialSampleMember(id, true)
		case remote.polledUntil-c.context.Now <= pollLifetime-pollInterval:
			c.sendSummary(remote, true)
		}
	}
	for size := minSampleSize; size <= maxSampleSize; size = 2*size + 1 {
		if !members.hasMajority(size, c.hasStored) {
			return
		}
	}
	if len(c.listAwaitedVoters()) == 0 {
		c.advertiser.finishRise(c.groupCount)
		c.groupCount, c.hasStored = 0, nil
	}
}

// listAwaitedVoters returns the other voters that lack the record, in the registry's committee and in the acting
// one, if they have a quorum there. This node counts toward that quorum, since it may lose the record.
func (c *riseCheck) listAwaitedVoters() (awaited []identity.NodeID) {
	directory := c.context.Directory
	lacksRecord := func(record *membership.Record) bool { return !c.hasStored[record.NodeID] }
	for _, committee := range c.listCommittees() {
		if committee.GetQuorumStatus(directory, lacksRecord).Margin >= 0 {
			awaited = append(awaited, committee.ListVoters(directory)...)
		}
	}
	return slices.DeleteFunc(awaited, func(id identity.NodeID) bool {
		return id == c.context.Config.NodeID || c.hasStored[id] || directory.GetRecord(id) == nil
	})
}

// listCommittees returns the registry's committee, and the acting one if that is known.
func (e *exchange) listCommittees() []*membership.Committee {
	committees := []*membership.Committee{e.replica.registry.GetCommittee()}
	if proof := e.context.Proof; proof != nil {
		committees = append(committees, proof.Committee)
	}
	return committees
}

// hasStoredRecord must accept an equal directory from a peer of an earlier release, which reports nothing else.
func (c *riseCheck) hasStoredRecord(remote *peerState) bool {
	if remote.storedGroupCount != nil {
		return int(*remote.storedGroupCount) >= c.groupCount
	}
	own := c.replica.getRecord(c.context.Config.NodeID)
	return own != nil && own.Custody.GetCurrentCount() == c.groupCount && remote.digest == c.replica.getDigest()
}

// reportStoredCounts tells each peer whose rise has reached this node's disk.
func (e *exchange) reportStoredCounts() {
	for _, remote := range e.orderedPeers {
		if remote.sentGroupCount > 0 && e.replica.getStoredGroupCount(remote.peer) > remote.sentGroupCount {
			e.sendSummary(remote, false)
		}
	}
}
