package discovery

import (
	"github.com/cobalt-relay/colonnade/internal/identity"
)

// riseCheck decides when a rise of the custody count survives the loss of this node's disk:
// once most members of every sample have stored its record. Each later record check asks one of them.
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
	for _, id := range members {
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
	c.advertiser.finishRise(c.groupCount)
	c.groupCount, c.hasStored = 0, nil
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
