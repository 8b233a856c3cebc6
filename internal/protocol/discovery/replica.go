package discovery

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// Components rebuild their own indexes on each DirectoryChanged, and a write
	// stores all records, so both are spaced in proportion to the record count.
	minPublishInterval       = 100 * time.Millisecond
	publishIntervalPerRecord = 200 * time.Microsecond
	minWriteInterval         = time.Second
	writeIntervalPerRecord   = 5 * time.Millisecond
	// While many records arrive, each directory is outdated at once.
	publishIntervalPerAddition, maxGrowthInterval = 10 * time.Millisecond, 1500 * time.Millisecond
	// Every member changes its link rates soon after a start, so minor changes are
	// passed on minorIntervalRatio times less often.
	minorIntervalRatio = 10
)

// replica is this node's copy of the registry and the records. It passes changes
// on to the other components and to the store, in batches.
type replica struct {
	context *core.Context
	table
	changeLog
	registry *membership.Registry
	// wholeUpdate encodes registry, and lastUpdate its difference from previousHead.
	wholeUpdate, lastUpdate []byte
	previousHead            membership.RegistryHead
	// storedRecords is the directory on the disk, ordered by node ID. Its last write began at writeStartedAt.
	storedRecords  []*membership.Record
	writeStartedAt time.Duration

	publication, minorPublication, minorWrite throttle
	registryWriter, directoryWriter           *stateWriter
}

// newReplica returns a replica that calls onStored after each write of the directory.
func newReplica(context *core.Context, initial core.InitialState, onStored func()) *replica {
	r := &replica{context: context, registry: initial.Registry, storedRecords: initial.Directory.ListRecords()}
	for _, record := range initial.Directory.ListRecords() {
		r.setRecord(record)
	}
	r.publication = throttle{context: context, runAction: func() time.Duration {
		addedCount := r.recordCount - len(context.Directory.ListRecords())
		r.publishDirectory()
		growthInterval := min(time.Duration(addedCount)*publishIntervalPerAddition, maxGrowthInterval)
		return max(growthInterval, GetPublishInterval(r.recordCount, membership.MajorDifference))
	}}
	r.minorPublication = throttle{context: context, runAction: func() time.Duration {
		r.publication.requestRun()
		return GetPublishInterval(r.recordCount, membership.MinorDifference)
	}}
	r.minorWrite = throttle{context: context, runAction: func() time.Duration {
		r.directoryWriter.requestRun()
		return minorIntervalRatio * r.getWriteInterval()
	}}
	r.registryWriter = newStateWriter(context, registryKey, func() (core.StateEncoder, time.Duration) {
		registry := r.registry
		return func() ([]byte, error) { return registry.EncodeUpdate(nil), nil }, 0
	})
	r.directoryWriter = newStateWriter(context, directoryKey, func() (core.StateEncoder, time.Duration) {
		records, networkID := r.listRecords(), context.Config.NetworkID
		r.writeStartedAt, r.directoryWriter.onWritten = context.Now, func() {
			r.storedRecords = records
			onStored()
		}
		return func() ([]byte, error) { return membership.EncodeSnapshot(networkID, records), nil }, r.getWriteInterval()
	})
	return r
}

// GetPublishInterval returns how long a node batches changed records before its components see them.
func GetPublishInterval(recordCount int, difference membership.Difference) time.Duration {
	interval := max(minPublishInterval, time.Duration(recordCount)*publishIntervalPerRecord)
	if difference == membership.MinorDifference {
		return minorIntervalRatio * interval
	}
	return interval
}

func (r *replica) getWriteInterval() time.Duration {
	return max(minWriteInterval, time.Duration(r.recordCount)*writeIntervalPerRecord)
}

// getStoredGroupCount returns the custody count of a member's record on the disk, or 0.
func (r *replica) getStoredGroupCount(id identity.NodeID) int {
	index, isStored := slices.BinarySearchFunc(r.storedRecords, id, func(record *membership.Record, id identity.NodeID) int {
		return record.NodeID.Compare(id)
	})
	if !isStored {
		return 0
	}
	return r.storedRecords[index].Custody.GetCurrentCount()
}

// expediteRise shortens the wait for the next write if a connected member has raised its count since the last.
func (r *replica) expediteRise(id identity.NodeID) {
	record, storedCount, writer := r.getRecord(id), r.getStoredGroupCount(id), r.directoryWriter
	if earliest := r.writeStartedAt + minWriteInterval; record != nil && storedCount > 0 &&
		record.Custody.GetCurrentCount() > storedCount && record.OfferedCount > storedCount && writer.err == nil && writer.allowedAt > earliest {
		writer.timer.Stop()
		writer.allowedAt = earliest
		writer.requestRun()
	}
}

func (r *replica) publishDirectory() {
	r.context.Notify(core.DirectoryChanged{Directory: membership.NewCurrentDirectory(r.listRecords(), r.context.Config.Parameters)})
}

// isAdmissible reports whether record would be stored if its signatures are valid.
func (r *replica) isAdmissible(record *membership.Record) bool {
	return r.registry.HasMember(record.NodeID) && record.Supersedes(r.getRecord(record.NodeID))
}

// addRecord stores a verified record and reports whether it was new. source is
// nil for the own record.
func (r *replica) addRecord(record *membership.Record, source *peerState) bool {
	if !r.isAdmissible(record) {
		return false
	}
	previous := r.getRecord(record.NodeID)
	if previous != nil && !slices.Equal(previous.Addresses, record.Addresses) {
		r.context.Peers.ResetDialBackoff(record.NodeID)
	}
	r.setRecord(record)
	r.appendChange(record, source)
	if record.CompareContent(previous) == membership.MajorDifference {
		r.propagateRecords()
	} else {
		r.minorPublication.requestRun()
		r.minorWrite.requestRun()
	}
	return true
}

func (r *replica) propagateRecords() {
	r.publication.requestRun()
	r.directoryWriter.requestRun()
}

// setRegistry adopts registry, whose difference from the current one is update.
func (r *replica) setRegistry(registry *membership.Registry, update []byte) {
	r.previousHead, r.lastUpdate = r.registry.GetHead(), update
	r.registry, r.wholeUpdate = registry, nil
	r.context.MemberCount = len(registry.ListMembers())
	if r.removeNonMembers(registry) {
		r.propagateRecords()
	}
	r.context.Notify(RegistryChanged{Registry: registry})
}

// getRegistryUpdate returns the smallest update for a peer that has base.
func (r *replica) getRegistryUpdate(base membership.RegistryHead) (update []byte, isDifference bool) {
	if base.Version > 0 && base == r.previousHead {
		return r.lastUpdate, true
	}
	if r.wholeUpdate == nil && r.registry != nil {
		r.wholeUpdate = r.registry.EncodeUpdate(nil)
	}
	return r.wholeUpdate, false
}
