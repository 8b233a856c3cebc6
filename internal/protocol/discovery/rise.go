package discovery

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// riseCheck decides when a rise of the custody count survives the loss of this node's disk:
// once more than three fifths of every sample, and of the voters, have stored its record. A later record
// check asks most of a sample or a quorum of voters. The overlap allows for members that are rolled back too.
type riseCheck struct {
	*exchange
	// hasStored holds the members whose disks have a record with groupCount, and with sequence or a later
	// one. A record from before a fall can have that count too, but the fall's record would replace it.
	groupCount int
	sequence   uint64
	hasStored  map[identity.NodeID]bool
}

// checkCompletion finishes a pending rise, or else contacts the members that it lacks.
func (c *riseCheck) checkCompletion() {
	advertisement := c.advertiser.durable
	if len(advertisement.HistoryBeforeRise) == 0 || advertisement.Record == nil || c.advertiser.stage != stageConfirmed ||
		c.advertiser.isCustodyChanged || c.puller.isGrowing() {
		return
	}
	if count := advertisement.Schedule.History.GetCurrentCount(); count != c.groupCount || advertisement.Record.CustodySequence != c.sequence {
		c.groupCount, c.sequence, c.hasStored = count, advertisement.Record.CustodySequence, map[identity.NodeID]bool{}
	}
	members := c.sampler.getStartedSample()
	for _, id := range slices.Concat(members, c.rotateVoters(c.listAwaitedVoters())) {
		remote := c.peerStates[id]
		c.hasStored[id] = c.hasStored[id] || remote != nil && remote.storedGroupCount >= c.groupCount && remote.storedSequence >= c.sequence
		if !c.hasStored[id] {
			c.requestSummary(id)
		}
	}
	for size := minSampleSize; size <= maxSampleSize; size = 2*size + 1 {
		if !members.hasSupermajority(size, c.hasStored) {
			return
		}
	}
	if len(c.listAwaitedVoters()) == 0 {
		c.advertiser.finishRise(c.groupCount)
		c.groupCount, c.hasStored = 0, nil
	}
}

// listAwaitedVoters returns the other voters that lack the record, in the registry's committee and in the acting
// one, if the rest is no election quorum there. This node counts as one that lacks it, since it may lose the record.
func (c *riseCheck) listAwaitedVoters() (awaited []identity.NodeID) {
	directory := c.context.Directory
	lacksRecord := func(record *membership.Record) bool { return !c.hasStored[record.NodeID] }
	for _, committee := range c.listCommittees() {
		if lacking := committee.GetQuorumStatus(directory, lacksRecord); lacking.VoterCount-lacking.LiveCount < lacking.ElectionQuorum {
			awaited = append(awaited, committee.ListVoters(directory)...)
		}
	}
	return slices.DeleteFunc(awaited, func(id identity.NodeID) bool {
		return id == c.context.Config.NodeID || c.hasStored[id] || directory.GetRecord(id) == nil
	})
}

// rotateVoters returns voters from an index that depends on this node. Dials are paced, so
// members that need a quorum at the same time would otherwise all dial the same voter at once.
func (e *exchange) rotateVoters(voters []identity.NodeID) []identity.NodeID {
	index := slices.IndexFunc(voters, func(id identity.NodeID) bool { return id.Compare(e.context.Config.NodeID) > 0 })
	return slices.Concat(voters[max(index, 0):], voters[:max(index, 0)])
}

// requestSummary dials a member, or polls it at most once per pollInterval.
func (e *exchange) requestSummary(id identity.NodeID) {
	if remote := e.peerStates[id]; remote == nil {
		e.dialer.dialSampleMember(id, true)
	} else if remote.polledUntil-e.context.Now <= pollLifetime-pollInterval {
		e.sendSummary(remote, true)
	}
}

// listCommittees returns the registry's committee, and the acting one if that is known.
func (e *exchange) listCommittees() []*membership.Committee {
	committees := []*membership.Committee{e.replica.registry.GetCommittee()}
	if proof := e.context.Proof; proof != nil {
		committees = append(committees, proof.Committee)
	}
	return committees
}

// reportStoredCounts tells each peer whose rise has reached this node's disk.
func (e *exchange) reportStoredCounts() {
	for _, remote := range e.orderedPeers {
		count := e.replica.getStoredGroupCount(remote.peer)
		isRepeated := count == remote.sentGroupCount && e.replica.getStoredSequence(remote.peer) > remote.sentSequence
		if remote.sentGroupCount > 0 && (count > remote.sentGroupCount || isRepeated) {
			e.sendSummary(remote, false)
		}
	}
}
