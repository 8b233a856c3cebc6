package headers

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// lastPeersKey names the state that holds lastPeers.ids, concatenated.
	lastPeersKey = "publisher-peers"
	// replacementDelay is how long a quarter of the stored peers must be missing.
	// It outlasts the detection of a failure of the publisher's own link, during
	// which the last few peers would look like the whole network.
	replacementDelay = 20 * time.Second
)

// lastPeers is the publisher's durable sample of the members that respond to it.
// It lets the publisher restart in a network that has lost most of its directory.
type lastPeers struct {
	ids []identity.NodeID
	// confirmedAt is when three quarters of ids last responded.
	confirmedAt time.Duration
	isWriting   bool
}

// listLastPeers returns the records of the stored peers that are still members.
func (s *Syncer) listLastPeers() []*membership.Record {
	var records []*membership.Record
	for _, id := range s.lastPeers.ids {
		if record := s.context.Directory.GetRecord(id); record != nil {
			records = append(records, record)
		}
	}
	return records
}

// updateLastPeers stores a new sample if it is a third larger than the stored
// one, or if a quarter of the stored peers have stopped responding.
func (s *Syncer) updateLastPeers() {
	last, now := &s.lastPeers, s.context.Now
	if !s.context.Config.IsPublisher {
		return
	}
	var responsive []*membership.Record
	remainingCount := 0
	for _, peer := range s.context.Peers.List() {
		if peer.Record != nil && !peer.IsSuspect {
			if responsive = append(responsive, peer.Record); slices.Contains(last.ids, peer.ID) {
				remainingCount++
			}
		}
	}
	if s.catchUp != nil || len(responsive) == 0 || 4*remainingCount >= 3*len(last.ids) {
		last.confirmedAt = now
	}
	isOutdated := now-last.confirmedAt >= replacementDelay || 3*min(len(responsive), witnessCount) > 4*len(last.ids)
	if isOutdated && s.catchUp == nil && !last.isWriting && s.context.IsBetweenRounds() {
		s.writeLastPeers(s.sampleRecords(responsive))
	}
}

func (s *Syncer) writeLastPeers(records []*membership.Record) {
	job := &lastPeersJob{}
	for _, record := range records {
		job.ids = append(job.ids, record.NodeID)
	}
	s.lastPeers.isWriting = true
	s.context.StartJob(job, func() {
		// After an error the sample is still outdated, so the next update writes again.
		if s.lastPeers.isWriting = false; job.err == nil {
			s.lastPeers = lastPeers{ids: job.ids, confirmedAt: s.context.Now}
		}
	})
}

type lastPeersJob struct {
	ids []identity.NodeID
	err error
}

func (*lastPeersJob) GetQueue() core.Queue { return core.QueueBackground }

func (j *lastPeersJob) Run(resources core.Resources) {
	var encoded []byte
	for _, id := range j.ids {
		encoded = append(encoded, id[:]...)
	}
	j.err = resources.Store.WriteState(lastPeersKey, encoded)
}

// readLastPeers returns nil for unreadable state, which leaves the directory as
// the only witness.
func readLastPeers(source store.Store) (ids []identity.NodeID) {
	const idBytes = len(identity.NodeID{})
	encoded, err := source.ReadState(lastPeersKey)
	if err != nil || len(encoded)%idBytes != 0 {
		return nil
	}
	for id := range slices.Chunk(encoded, idBytes) {
		ids = append(ids, identity.NodeID(id))
	}
	return ids
}
