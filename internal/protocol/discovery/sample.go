package discovery

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// The sizes of a sample are minSampleSize, and then 2n+1 up to maxSampleSize. With a tenth
// of the members down, 3 in 100,000 samples of the first size have no live majority.
const minSampleSize, maxSampleSize = 15, 127

// memberSample holds the members that a node asks for its own record, in ascending rank.
type memberSample []identity.NodeID

func (s memberSample) getPrefix(size int) memberSample { return s[:min(size, len(s))] }

// hasMajority reports whether isCounted has most of the first size members, or the sample is empty.
func (s memberSample) hasMajority(size int, isCounted map[identity.NodeID]bool) bool {
	return s.hasCount(size, isCounted, membership.GetQuorum)
}

// hasSupermajority is hasMajority for more than three fifths. Those include at least
// two members of every majority, unless there are only 1 or 3 members.
func (s memberSample) hasSupermajority(size int, isCounted map[identity.NodeID]bool) bool {
	return s.hasCount(size, isCounted, membership.GetElectionQuorum)
}

func (s memberSample) hasCount(size int, isCounted map[identity.NodeID]bool, getRequiredCount func(memberCount int) int) bool {
	count := 0
	for _, id := range s.getPrefix(size) {
		if isCounted[id] {
			count++
		}
	}
	return len(s) == 0 || count >= getRequiredCount(len(s.getPrefix(size)))
}

// sampler caches the samples of all other members and of those with a record.
type sampler struct {
	replica                   *replica
	registered, started       memberSample
	registry, startedRegistry *membership.Registry
	recordCount               int
}

func (s *sampler) getRegisteredSample() memberSample {
	if s.registry != s.replica.registry {
		s.registry, s.registered = s.replica.registry, s.drawSample(func(identity.NodeID) bool { return true })
	}
	return s.registered
}

func (s *sampler) getStartedSample() memberSample {
	if s.startedRegistry != s.replica.registry || s.recordCount != s.replica.recordCount {
		s.startedRegistry, s.recordCount = s.replica.registry, s.replica.recordCount
		s.started = s.drawSample(func(id identity.NodeID) bool { return s.replica.getRecord(id) != nil })
	}
	return s.started
}

// drawSample ranks the members by multiply-shift hashing with this node's ID. So every start draws
// the same sample, and a new registry changes it only by the members that it adds or removes.
func (s *sampler) drawSample(isEligible func(identity.NodeID) bool) (drawn memberSample) {
	own := s.replica.context.Config.NodeID
	multiplier := binary.BigEndian.Uint64(own[:]) | 1
	getRank := func(id identity.NodeID) uint64 { return binary.BigEndian.Uint64(id[:]) * multiplier }
	for _, member := range s.replica.registry.ListMembers() {
		id, rank := member.NodeID, getRank(member.NodeID)
		if len(drawn) == maxSampleSize && rank >= getRank(drawn[maxSampleSize-1]) || id == own || !isEligible(id) {
			continue
		}
		index := sort.Search(len(drawn), func(index int) bool { return getRank(drawn[index]) > rank })
		drawn = slices.Insert(drawn, index, id).getPrefix(maxSampleSize)
	}
	return drawn
}
