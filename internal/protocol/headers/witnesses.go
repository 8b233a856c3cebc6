package headers

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
)

const (
	// witnessCount is the size of the publisher's random sample of the directory.
	witnessCount = 64
	// The share of the sample that must reply falls from one half to none in
	// witnessIntervals, because a partition looks like a failure of the others.
	witnessIntervals = 25
)

// needsWitnesses reports whether this node is the publisher, and by its clock
// may have released a round after the newest one that it knows.
func (s *Syncer) needsWitnesses() bool {
	config := s.context.Config
	return config.IsPublisher && (s.newestHeader == nil || s.context.Wall.Sub(s.newestReleasedAt).Abs() >= config.Interval)
}

// listWitnesses returns a sample of the other members that does not depend on
// which of them are reachable, and changes little while the directory grows.
func (s *Syncer) listWitnesses() []*membership.Record {
	records := slices.DeleteFunc(slices.Clone(s.context.Directory.ListRecords()), func(record *membership.Record) bool {
		return record.NodeID == s.context.Config.NodeID
	})
	seed := binary.BigEndian.Uint64(s.context.Config.Seed[:])
	getRank := func(record *membership.Record) uint64 { return binary.BigEndian.Uint64(record.NodeID[:]) ^ seed }
	slices.SortFunc(records, func(a, b *membership.Record) int { return cmp.Compare(getRank(a), getRank(b)) })
	return records[:min(len(records), witnessCount)]
}

// pollWitnesses dials and asks the witnesses that have not replied. It waits for
// the first reply, so that its handshakes do not delay those with the hubs.
func (s *Syncer) pollWitnesses() {
	if !s.needsWitnesses() || len(s.catchUp.isPeerCaughtUp) == 0 {
		return
	}
	isUnanswered := map[identity.NodeID]bool{}
	for _, record := range s.listWitnesses() {
		if _, hasReplied := s.catchUp.isPeerCaughtUp[record.NodeID]; hasReplied {
			continue
		}
		if isUnanswered[record.NodeID] = true; s.context.Peers.HasDialCapacity() {
			s.context.Peers.Connect(record)
		}
	}
	s.pollMembers(witnessCount, func(id identity.NodeID) bool { return !isUnanswered[id] })
}

// hasEnoughWitnesses reports whether the replies make it unlikely that this node
// reaches only a minority that missed its newest round.
func (s *Syncer) hasEnoughWitnesses() bool {
	if !s.needsWitnesses() {
		return true
	}
	witnesses, replyCount := s.listWitnesses(), 0
	for _, record := range witnesses {
		if _, hasReplied := s.catchUp.isPeerCaughtUp[record.NodeID]; hasReplied {
			replyCount++
		}
	}
	elapsedShare := float64(s.context.Now-s.catchUp.firstReplyAt) / float64(witnessIntervals*s.context.Config.Interval)
	return float64(2*replyCount) >= float64(len(witnesses))*(1-elapsedShare)
}
