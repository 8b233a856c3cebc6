package discovery

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
)

const (
	// The sample has minSampleSize members, and grows to 2n+1 in each
	// sampleGrowthInterval without a majority, up to maxSampleSize. With a tenth of
	// the members down, 3 in 100,000 first samples have no live majority.
	minSampleSize        = 15
	maxSampleSize        = 127
	sampleGrowthInterval = 8 * time.Second
)

// recordCheck decides when the node knows its own newest record: once most of a
// random sample of the registry's other members have shown their copy of it. Time
// only makes the sample larger. A larger sample contains the smaller ones, so an
// isolated minority cannot succeed by drawing again.
type recordCheck struct {
	*exchange
	secret uint64
	// sample is drawn from registry, in ascending rank.
	registry   *membership.Registry
	sample     []identity.NodeID
	sampleSize int
	grownAt    time.Duration
	hasReplied map[identity.NodeID]bool
}

func newRecordCheck(e *exchange) recordCheck {
	return recordCheck{
		exchange: e, secret: e.context.Random.Uint64(), sampleSize: minSampleSize,
		hasReplied: map[identity.NodeID]bool{},
	}
}

// drawSample ranks the members by multiply-shift hashing, so that a new registry
// changes the sample only by the members that it adds or removes.
func (c *recordCheck) drawSample() {
	c.registry, c.sample, c.grownAt = c.replica.registry, nil, c.context.Now
	for _, member := range c.registry.ListMembers() {
		if member.NodeID != c.context.Config.NodeID {
			c.sample = append(c.sample, member.NodeID)
		}
	}
	getRank := func(id identity.NodeID) uint64 { return binary.BigEndian.Uint64(id[:]) * (c.secret | 1) }
	slices.SortFunc(c.sample, func(a, b identity.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	c.sample = slices.Clone(c.sample[:min(len(c.sample), maxSampleSize)])
}

func (c *recordCheck) getSample(size int) []identity.NodeID {
	return c.sample[:min(size, len(c.sample))]
}

func (c *recordCheck) hasMajority() bool {
	for size := minSampleSize; size <= c.sampleSize; size = 2*size + 1 {
		replyCount := 0
		for _, id := range c.getSample(size) {
			if remote := c.peerStates[id]; c.hasReplied[id] || remote != nil && remote.isNode {
				c.hasReplied[id] = true
				replyCount++
			}
		}
		if 2*replyCount > len(c.getSample(size)) {
			return true
		}
	}
	return len(c.sample) == 0
}

// checkCompletion finishes the record check, or else dials the members that it lacks.
func (c *recordCheck) checkCompletion() {
	if c.advertiser.stage == stageConfirmed || c.replica.registry == nil {
		return
	}
	if c.registry != c.replica.registry {
		c.drawSample()
	}
	if c.puller.isGrowing() { // Members without a known record cannot be dialed yet.
		c.grownAt = c.context.Now
	}
	if c.context.Now-c.grownAt >= sampleGrowthInterval {
		c.sampleSize, c.grownAt = min(2*c.sampleSize+1, maxSampleSize), c.context.Now
	}
	if c.hasMajority() && c.advertiser.stage == stageUnconfirmed {
		c.sample, c.hasReplied = nil, nil
		c.advertiser.setStage(stageConfirmed)
		return
	}
	for _, id := range c.getSample(c.sampleSize) {
		if record := c.replica.getRecord(id); record != nil && !c.hasReplied[id] && c.context.Peers.HasSpareDialCapacity() {
			c.dialer.dialRecord(record)
		}
	}
}
