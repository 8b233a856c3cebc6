package engine

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// meteredStore charges a node's disk times to a meter.
type meteredStore struct {
	store.Store
	node  *Node
	meter *meter
	disk  *hardDisk
}

func (s meteredStore) chargeAccess(latency time.Duration, bytes int) {
	if duration := latency + s.node.Costs.getTransferTime(bytes); s.node.Costs.hasHardDisk {
		s.meter.queuedAccesses = append(s.meter.queuedAccesses, duration)
	} else {
		s.meter.diskTime += duration
	}
	s.meter.accessCount++
}

func (s meteredStore) ReadColumn(id round.ID, column int) (commitment.VerifiedChunk, error) {
	verified, err := s.Store.ReadColumn(id, column)
	if s.chargeRead(id.Number, len(verified.Chunk().Data)); !s.node.Costs.hasHardDisk {
		s.chargeAccess(s.node.Costs.Seek, len(verified.Chunk().Data))
	}
	return verified, err
}

func (s meteredStore) ReadCertificate(id round.ID) ([]byte, error) {
	encoded, err := s.Store.ReadCertificate(id)
	if s.chargeRead(id.Number, len(encoded)); err == nil && !s.node.Costs.hasHardDisk {
		s.chargeAccess(s.node.Costs.Seek, len(encoded))
	}
	return encoded, err
}

func (s meteredStore) Commit(batches ...store.Batch) error {
	bytes := 0
	for _, batch := range batches {
		bytes += len(batch.Columns) * batch.Header.RowCount() * (round.CellBytes + s.node.Costs.ProofBytes)
	}
	if s.node.Costs.hasHardDisk {
		s.chargeGroups(batches, bytes)
	} else {
		s.chargeAccess(s.node.Costs.Sync, bytes)
	}
	return s.Store.Commit(batches...)
}

func (s meteredStore) WriteState(key string, value []byte) error {
	// An atomic replacement syncs the file and then its directory.
	s.chargeAccess(2*s.node.Costs.Sync, len(value))
	return s.Store.WriteState(key, value)
}

func (s meteredStore) WriteReservedState(key string, value []byte) error {
	s.chargeAccess(2*s.node.Costs.Sync, len(value))
	return s.Store.WriteReservedState(key, value)
}

func (s meteredStore) WriteStateWithID(key string, encodeValue func(stateID string) ([]byte, error)) error {
	return s.Store.WriteStateWithID(key, func(stateID string) ([]byte, error) {
		value, err := encodeValue(stateID)
		s.chargeAccess(3*s.node.Costs.Sync, len(value)) // The third sync is the write counter's.
		return value, err
	})
}
