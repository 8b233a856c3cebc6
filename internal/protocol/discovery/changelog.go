package discovery

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// change names one version of one record.
type change struct {
	bucket      byte
	fingerprint uint64
}

// changeLog holds the latest changes of the table. A summary lists those since the
// previous one, so a peer finds a changed record for 9 bytes instead of comparing
// every fingerprint of its bucket. See journal/decisions/record-changes.md.
type changeLog struct {
	entries []changeLogEntry
	// totalCount counts the changes since the start.
	totalCount int
}

type changeLogEntry struct {
	change
	// source supplied the record. It is nil for the own record.
	source *peerState
}

func (c *changeLog) appendChange(record *membership.Record, source *peerState) {
	entry := changeLogEntry{change{record.NodeID[0], record.GetFingerprint()}, source}
	c.entries = core.AppendBounded(c.entries, wire.MaxListedChanges, entry)
	c.totalCount++
}

// listChanges returns the changes that receiver neither supplied, listed nor was told
// of, and false if the log no longer has them all.
func (c *changeLog) listChanges(receiver *peerState) (changes []change, isComplete bool) {
	newCount := c.totalCount - receiver.listedCount
	if newCount > len(c.entries) {
		return nil, false
	}
	for _, entry := range c.entries[len(c.entries)-newCount:] {
		if entry.source != receiver && !receiver.listedByPeer[entry.fingerprint] {
			changes = append(changes, entry.change)
		}
		delete(receiver.listedByPeer, entry.fingerprint)
	}
	return changes, true
}

// addMissing notes a change that the peer listed and this node lacks.
func (l *peerState) addMissing(listed change) {
	if l.listedByPeer == nil || len(l.listedByPeer) >= wire.MaxListedChanges {
		l.listedByPeer = map[uint64]bool{}
	}
	l.missing, l.listedByPeer[listed.fingerprint] = append(l.missing, listed), true
}

func splitChanges(changes []change) (buckets []byte, fingerprints []uint64) {
	for _, c := range changes {
		buckets, fingerprints = append(buckets, c.bucket), append(fingerprints, c.fingerprint)
	}
	return buckets, fingerprints
}

func (t *table) hasChange(c change) bool {
	return slices.ContainsFunc(t.buckets[c.bucket], func(record *membership.Record) bool { return record.GetFingerprint() == c.fingerprint })
}
