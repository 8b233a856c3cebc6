package engine

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/harddisk"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// cacheLifetime is how long a round stays in the page cache after a write.
	cacheLifetime = time.Minute
	// A commit takes an fsync for each segment of segmentRounds, and for each groupBytes, as in package store.
	segmentRounds, groupBytes = 256, 4 << 20
)

// UseHardDisk selects the disk of package harddisk. It performs one access at a time, and a header or a seal takes a seek too.
func (c *Costs) UseHardDisk() {
	c.Sync, c.Seek, c.DiskBytesPerSecond, c.hasHardDisk = harddisk.SyncTime, harddisk.SeekTime, harddisk.BytesPerSecond, true
}

// hardDisk is the state of a process's disk if Costs.hasHardDisk is set.
type hardDisk struct {
	freeAt time.Duration
	// cachedUntil is keyed by round.
	cachedUntil map[round.Number]time.Duration
}

// queueAccess returns when an access ends that is issued at issuedAt.
func (d *hardDisk) queueAccess(issuedAt, duration time.Duration) time.Duration {
	d.freeAt = max(d.freeAt, issuedAt) + duration
	return d.freeAt
}

// chargeRead charges a successful read from a hard disk.
func (s meteredStore) chargeRead(number round.Number, byteCount int) {
	if s.node.Costs.hasHardDisk && byteCount > 0 && s.node.Host.Now() >= s.disk.cachedUntil[number] {
		s.chargeAccess(s.node.Costs.Seek, byteCount)
	}
}

// chargeGroups charges a commit to a hard disk.
func (s meteredStore) chargeGroups(batches []store.Batch, byteCount int) {
	if s.disk.cachedUntil == nil {
		s.disk.cachedUntil = map[round.Number]time.Duration{}
	}
	isWritten := map[round.Number]bool{}
	for _, batch := range batches {
		s.disk.cachedUntil[batch.Header.Number], isWritten[(batch.Header.Number-1)/segmentRounds] = s.node.Host.Now()+cacheLifetime, true
	}
	groupCount := len(isWritten) + min(len(batches)-len(isWritten), byteCount/groupBytes)
	for range groupCount {
		s.chargeAccess(s.node.Costs.Sync, byteCount/groupCount)
	}
}

func (s meteredStore) ReadHeader(id round.ID) (*round.Header, error) {
	header, err := s.Store.ReadHeader(id)
	if err == nil {
		s.chargeRead(id.Number, len(header.Encode()))
	}
	return header, err
}

func (s meteredStore) ReadSeal(id round.ID) ([]byte, error) {
	encoded, err := s.Store.ReadSeal(id)
	s.chargeRead(id.Number, len(encoded))
	return encoded, err
}
