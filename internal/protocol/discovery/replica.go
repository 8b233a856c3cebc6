package discovery

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// Components rebuild their own indexes on each DirectoryChanged, and a write costs at least
	// one segment. Changes are as frequent as members are many, so both are spaced by the record count.
	minPublishInterval       = 100 * time.Millisecond
	publishIntervalPerRecord = 200 * time.Microsecond
	minWriteInterval         = time.Second
	writeIntervalPerRecord   = 5 * time.Millisecond
	// While many records arrive, each directory is outdated at once.
	publishIntervalPerAddition, maxGrowthInterval = 10 * time.Millisecond, 1500 * time.Millisecond
	// Every member changes its link rates soon after a start, so minor changes are
	// passed on minorIntervalRatio times less often.
	minorIntervalRatio = 10
	// A job adds more than maxLoopIndexedRecords to the directory, instead of the event loop.
	maxLoopIndexedRecords = 256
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
	// directory with unindexed is the table, for the next DirectoryChanged.
	directory  *membership.Directory
	unindexed  []*membership.Record
	isIndexing bool
	// stored is the directory on the disk. Its last write began at writeStartedAt.
	stored         segmentIndex
	writeStartedAt time.Duration

	publication, minorPublication, minorWrite throttle
	registryWriter, directoryWriter           *stateWriter
}

// newReplica returns a replica that calls onStored after each write of the directory.
func newReplica(context *core.Context, initial core.InitialState, onStored func()) *replica {
	r := &replica{context: context, registry: initial.Registry, directory: initial.Directory}
	for _, record := range initial.Directory.ListRecords() {
		r.setRecord(record.GetUnlimited())
	}
	for segment, records := range initial.StoredSegments {
		r.addStoredRecords(segment, records)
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
	r.registryWriter = newStateWriter(context, func() stateWrite {
		registry := r.registry
		return stateWrite{key: registryKey, encodeValue: func() ([]byte, error) { return registry.EncodeUpdate(nil), nil }}
	})
	r.directoryWriter = newStateWriter(context, func() stateWrite { return r.prepareSegmentWrite(onStored) })
	return r
}

func (r *replica) prepareSegmentWrite(onStored func()) stateWrite {
	segment, records, isComplete := r.stored.planWrite(&r.table)
	networkID := r.context.Config.NetworkID
	r.writeStartedAt = r.context.Now
	return stateWrite{
		key: getSegmentKey(segment), interval: r.getWriteInterval(),
		encodeValue: func() ([]byte, error) { return membership.EncodeSnapshot(networkID, records), nil },
		onWritten: func() {
			r.addStoredRecords(segment, records)
			if !isComplete || r.stored.findDueSegment() >= 0 {
				r.directoryWriter.requestRunBy(r.context.Now)
			}
			onStored()
		},
	}
}

// addStoredRecords notes the content of a segment. The registry may have removed some of its members meanwhile.
func (r *replica) addStoredRecords(segment int, records []*membership.Record) {
	members := slices.DeleteFunc(slices.Clone(records), func(record *membership.Record) bool { return record.Supersedes(r.getRecord(record.NodeID)) })
	r.stored.addSegment(segment, members)
	r.stored.segments[segment].needsRewrite = len(members) < len(records) || len(records) > maxSegmentRecords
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

// getStoredGroupCount returns the custody count of a member's record on the disk, or 0. It counts
// only what this node's registry consents to, so a rise that enough voters report is one that seals wait for.
func (r *replica) getStoredGroupCount(id identity.NodeID) int {
	if record := r.stored.getRecord(id); record != nil {
		return min(record.Custody.GetCurrentCount(), r.registry.GetConsentedCount(id))
	}
	return 0
}

// getStoredSequence returns the custody sequence of a member's stored record, or 0.
func (r *replica) getStoredSequence(id identity.NodeID) uint64 {
	if record := r.stored.getRecord(id); record != nil {
		return record.CustodySequence
	}
	return 0
}

// expediteRise shortens the wait for the next write if a connected member may have raised its offer since the last.
func (r *replica) expediteRise(id identity.NodeID) {
	record, storedCount, writer := r.getRecord(id), r.getStoredGroupCount(id), r.directoryWriter
	if record == nil || storedCount == 0 {
		return
	}
	offeredCount := min(record.Custody.GetCurrentCount(), record.OfferedCount, r.registry.GetConsentedCount(id))
	isRise := offeredCount > storedCount || offeredCount > custody.MinGroupCount && record.CustodySequence > r.getStoredSequence(id)
	if earliest := r.writeStartedAt + minWriteInterval; isRise && writer.err == nil && writer.allowedAt > earliest {
		writer.requestRunBy(earliest)
	}
}

func (r *replica) publishDirectory() {
	switch {
	case r.isIndexing: // The end of the job publishes.
	case len(r.unindexed) > maxLoopIndexedRecords:
		r.startIndexJob()
	default:
		r.indexRecords()
		r.context.Notify(core.DirectoryChanged{Directory: r.directory})
	}
}

func (r *replica) indexRecords() {
	r.directory, r.unindexed = r.directory.WithCurrentRecords(r.unindexed, r.context.Config.Parameters), nil
}

func (r *replica) startIndexJob() {
	base, records, parameters := r.directory, slices.Clip(r.unindexed), r.context.Config.Parameters
	var indexed *membership.Directory
	r.isIndexing = true
	r.context.RunFunction(core.QueueBackground, func(core.Resources) { indexed = base.WithCurrentRecords(records, parameters) }, func() {
		if r.isIndexing = false; r.directory == base { // Otherwise indexRecords has added the records meanwhile.
			r.directory, r.unindexed = indexed, slices.Clone(r.unindexed[len(records):])
		}
		if len(r.unindexed) > 0 {
			r.publication.requestRun()
		}
		r.context.Notify(core.DirectoryChanged{Directory: r.directory})
	})
}

// applyRevocations publishes the directory for a new configuration.
func (r *replica) applyRevocations() {
	for _, bucket := range &r.buckets {
		for _, record := range bucket {
			if record.IsPublisher {
				r.unindexed = append(r.unindexed, record)
			}
		}
	}
	r.indexRecords()
	r.context.Notify(core.DirectoryChanged{Directory: r.directory})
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
	r.unindexed = append(r.unindexed, record)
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
	r.indexRecords()
	previous := r.directory
	r.directory = previous.WithRegistry(registry)
	isLimitChanged := false
	for old, next := range r.directory.ListChanges(previous) {
		if isLimitChanged = isLimitChanged || next != nil; next == nil {
			r.removeRecord(old.NodeID)
			r.stored.removeRecord(old.NodeID)
			r.propagateRecords()
		}
	}
	if isLimitChanged { // A receipt names the registry's version, and must count the custody of that version.
		r.context.Notify(core.DirectoryChanged{Directory: r.directory})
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
