package discovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// maxSegmentRecords bounds the records of one write.
	maxSegmentRecords = 512
	// A segment is reused while it has at most minReusableRecords current records, or
	// 1/maxSegmentCount of all. That bounds both the segments and what a write repeats.
	minReusableRecords, maxSegmentCount = 32, 256
)

// segmentIndex describes the directory on the disk, which is a sequence of segments. Each is a snapshot
// of some records under its own key, and of a member's records in all segments the highest counts.
//
// A write atomically replaces one segment by the changed records and those that only this segment has. So it
// never removes a member's highest record, and a power loss leaves at least what earlier writes have stored.
// Superseded records disappear when their segment is reused. Releases up to 0.5.0 stored all records in segment 0.
type segmentIndex struct {
	// buckets holds each member's highest stored record, as in table.
	buckets  [wire.BucketCount][]storedRecord
	segments []segmentState
}

type storedRecord struct {
	*membership.Record
	segment int
}

type segmentState struct {
	// currentCount is the number of the segment's records in segmentIndex.buckets.
	currentCount int
	// needsRewrite is set while the segment has a record of a node that the registry has removed, or over maxSegmentRecords.
	needsRewrite bool
}

func getSegmentKey(segment int) string {
	if segment == 0 {
		return directoryKey
	}
	return fmt.Sprintf("%s-%d", directoryKey, segment)
}

// readSegments returns the highest stored record of each member, by segment. A damaged
// segment counts as empty, because peers supply its records.
func readSegments(networkID round.Hash, s store.Store) ([][]*membership.Record, error) {
	var index segmentIndex
	for segment := 0; ; segment++ {
		encoded, err := s.ReadState(getSegmentKey(segment))
		var records []*membership.Record
		switch {
		case errors.Is(err, store.ErrNotFound):
			return index.listSegments(), nil
		case err == nil:
			records, err = membership.DecodeSnapshot(networkID, encoded)
		}
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
		index.addSegment(segment, slices.DeleteFunc(records, func(record *membership.Record) bool { return !record.Supersedes(index.getRecord(record.NodeID)) }))
	}
}

func (x *segmentIndex) findRecord(id identity.NodeID) (index int, isFound bool) {
	return slices.BinarySearchFunc(x.buckets[id[0]], id, func(stored storedRecord, id identity.NodeID) int { return stored.NodeID.Compare(id) })
}

func (x *segmentIndex) getRecord(id identity.NodeID) *membership.Record {
	if index, isFound := x.findRecord(id); isFound {
		return x.buckets[id[0]][index].Record
	}
	return nil
}

// addSegment notes that segment has records, which are the highest of their members. It may be the next new one.
func (x *segmentIndex) addSegment(segment int, records []*membership.Record) {
	if segment == len(x.segments) {
		x.segments = append(x.segments, segmentState{})
	}
	for _, record := range records {
		bucket := &x.buckets[record.NodeID[0]]
		if index, isFound := x.findRecord(record.NodeID); isFound {
			x.segments[(*bucket)[index].segment].currentCount--
			(*bucket)[index] = storedRecord{record, segment}
		} else {
			*bucket = slices.Insert(*bucket, index, storedRecord{record, segment})
		}
		x.segments[segment].currentCount++
	}
}

func (x *segmentIndex) listSegments() [][]*membership.Record {
	segments := make([][]*membership.Record, len(x.segments))
	for _, bucket := range &x.buckets {
		for _, stored := range bucket {
			segments[stored.segment] = append(segments[stored.segment], stored.Record)
		}
	}
	return segments
}

func (x *segmentIndex) removeRecord(id identity.NodeID) {
	if index, isFound := x.findRecord(id); isFound {
		state := &x.segments[x.buckets[id[0]][index].segment]
		state.currentCount, state.needsRewrite = state.currentCount-1, true
		x.buckets[id[0]] = slices.Delete(x.buckets[id[0]], index, index+1)
	}
}

// isOversized reports whether other segments must take records from this one before it is rewritten.
func (s segmentState) isOversized() bool { return s.currentCount > maxSegmentRecords }

// findDueSegment returns a segment that needs a rewrite and is not oversized, or -1.
func (x *segmentIndex) findDueSegment() int {
	return slices.IndexFunc(x.segments, func(state segmentState) bool { return state.needsRewrite && !state.isOversized() })
}

// selectSegment returns the segment for the next write, which may be a new one.
func (x *segmentIndex) selectSegment() int {
	if segment := x.findDueSegment(); segment >= 0 {
		return segment
	}
	emptiest, totalCount := 0, 0
	for segment, state := range x.segments {
		if totalCount += state.currentCount; state.currentCount < x.segments[emptiest].currentCount {
			emptiest = segment
		}
	}
	if len(x.segments) > 0 && x.segments[emptiest].currentCount > max(minReusableRecords, totalCount/maxSegmentCount) {
		return len(x.segments)
	}
	return emptiest
}

// planWrite returns the next segment and its records, given the table's. isComplete is false if further writes must follow.
func (x *segmentIndex) planWrite(current *table) (segment int, records []*membership.Record, isComplete bool) {
	segment = x.selectSegment()
	var unstored []*membership.Record
	for bucket, bucketRecords := range &current.buckets {
		stored := x.buckets[bucket] // The table has every member of it.
		for _, record := range bucketRecords {
			var previous storedRecord
			if len(stored) > 0 && (stored[0].Record == record || stored[0].NodeID == record.NodeID) {
				previous, stored = stored[0], stored[1:]
			}
			if previous.Record != nil && previous.segment == segment {
				records = append(records, record)
			} else if previous.Record != record || x.segments[previous.segment].isOversized() {
				unstored = append(unstored, record)
			}
		}
	}
	addedCount := min(len(unstored), max(0, maxSegmentRecords-len(records)))
	return segment, append(records, unstored[:addedCount]...), addedCount == len(unstored)
}
