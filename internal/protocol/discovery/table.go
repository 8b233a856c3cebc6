package discovery

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// table is the mutable set of verified records, in buckets by the first byte of
// the node ID, each in ascending order. Digests are computed on demand.
type table struct {
	buckets     [wire.BucketCount][]*membership.Record
	recordCount int

	bucketDigests [wire.BucketCount]uint64
	isBucketDirty [wire.BucketCount]bool
	digest        uint64
	isDirty       bool
	// The custody digests leave out what a record check does not depend on, such as link rates.
	bucketCustodyDigests [wire.BucketCount]uint64
	custodyDigest        uint64
}

func (t *table) findRecord(id identity.NodeID) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.buckets[id[0]], id, func(record *membership.Record, id identity.NodeID) int { return record.NodeID.Compare(id) })
}

func (t *table) getRecord(id identity.NodeID) *membership.Record {
	if index, isFound := t.findRecord(id); isFound {
		return t.buckets[id[0]][index]
	}
	return nil
}

func (t *table) setRecord(record *membership.Record) {
	bucket := record.NodeID[0]
	if index, isFound := t.findRecord(record.NodeID); isFound {
		t.buckets[bucket][index] = record
	} else {
		t.buckets[bucket] = slices.Insert(t.buckets[bucket], index, record)
		t.recordCount++
	}
	t.isBucketDirty[bucket], t.isDirty = true, true
}

func (t *table) removeRecord(id identity.NodeID) {
	if index, isFound := t.findRecord(id); isFound {
		t.buckets[id[0]] = slices.Delete(t.buckets[id[0]], index, index+1)
		t.recordCount--
		t.isBucketDirty[id[0]], t.isDirty = true, true
	}
}

// getDigests returns the digest of the table and of each bucket. The digest of
// an empty bucket, or of a table that was always empty, is 0.
func (t *table) getDigests() (uint64, *[wire.BucketCount]uint64) {
	if t.isDirty {
		var fingerprints []uint64
		for bucket, records := range t.buckets {
			if t.isBucketDirty[bucket] {
				fingerprints = appendFingerprints(fingerprints[:0], records)
				t.bucketDigests[bucket], t.isBucketDirty[bucket] = hashValues(fingerprints), false
				t.bucketCustodyDigests[bucket] = hashCustody(records)
			}
		}
		t.digest, t.custodyDigest, t.isDirty = hashValues(t.bucketDigests[:]), hashValues(t.bucketCustodyDigests[:]), false
	}
	return t.digest, &t.bucketDigests
}

func (t *table) getDigest() uint64 {
	digest, _ := t.getDigests()
	return digest
}

func (t *table) getCustodyDigest() uint64 {
	t.getDigests()
	return t.custodyDigest
}

// hashCustody covers all that the members of records recover from them after a disk loss, apart from their link rates.
func hashCustody(records []*membership.Record) uint64 {
	var values []uint64
	for _, record := range records {
		values = append(values, binary.BigEndian.Uint64(record.NodeID[1:]), record.CustodySequence,
			uint64(record.OfferedCount), uint64(record.ConfiguredCount), uint64(len(record.Custody)))
		for _, step := range record.Custody {
			values = append(values, step.FirstRound, uint64(step.GroupCount))
		}
	}
	return hashValues(values)
}

func appendFingerprints(fingerprints []uint64, records []*membership.Record) []uint64 {
	for _, record := range records {
		fingerprints = append(fingerprints, record.GetFingerprint())
	}
	return fingerprints
}

func hashValues(values []uint64) uint64 {
	if len(values) == 0 {
		return 0
	}
	encoded := make([]byte, 0, 8*len(values))
	for _, value := range values {
		encoded = binary.BigEndian.AppendUint64(encoded, value)
	}
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:])
}
