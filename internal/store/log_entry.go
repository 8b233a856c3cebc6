package store

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	descriptorVersion   = 1
	descriptorBytes     = 128
	descriptorBodyBytes = descriptorBytes - crc32.Size
	// maxProofBytes and maxItemBytes bound what a descriptor makes us allocate.
	maxProofBytes = 1024
	maxItemBytes  = 1 << 17
)

// Flags of a descriptor.
const (
	// flagVerdict marks a log entry that holds a verdict.
	flagVerdict = 1 << iota
	// flagGroupStart marks the first log entry of the writes that share one fsync.
	// Every log entry before it was durable when it was written.
	flagGroupStart
	// flagTombstone marks an index entry that withdraws damaged items of the
	// log entry at the same offset: its columns, and its item if itemBytes > 0.
	flagTombstone
	// flagCertificate marks a log entry whose item is the certificate, not the header.
	flagCertificate
	// flagTerm marks a log entry of a header whose term is not 0.
	flagTerm
	// flagSampling marks a log entry whose verdict fields hold a Sampling.
	flagSampling
	// flagSeal marks a log entry whose item is the round's seal.
	flagSeal
)

// flagsLostVerdict marks an index entry whose round had a verdict that the log has lost.
const flagsLostVerdict = flagTombstone | flagVerdict

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// descriptor starts a log entry, and a copy of it is its entry
// in the index. The item with its checksum follows it, if the log entry has one,
// and then the checksummed columns in ascending order. See the package comment.
type descriptor struct {
	flags            byte
	rowCount         int
	pinnedGroupCount int
	// rowBytes is the size of one cell with its proof; 0 without columns.
	rowBytes int
	// itemBytes is the size of the header or attachment with its checksum, or 0.
	itemBytes int
	id        round.ID
	// offset is the entry's position in the log.
	offset     int64
	releasedAt time.Time
	columns    round.ColumnSet
	verdict    Verdict
}

func (d *descriptor) hasFlag(flag byte) bool { return d.flags&flag != 0 }

func (d *descriptor) getColumnBytes() int { return d.rowCount*d.rowBytes + commitment.ChecksumBytes }

func (d *descriptor) getColumnsOffset() int64 {
	return d.offset + descriptorBytes + int64(d.itemBytes)
}

// getEnd returns the offset of the next log entry.
func (d *descriptor) getEnd() int64 {
	return d.getColumnsOffset() + int64(d.columns.Len())*int64(d.getColumnBytes())
}

// appendDescriptor appends descriptorBytes bytes. seed initializes the checksum.
func appendDescriptor(buffer []byte, d *descriptor, seed uint32) []byte {
	start := len(buffer)
	buffer = append(buffer, descriptorVersion, d.flags)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(d.rowCount))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(d.pinnedGroupCount))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(d.rowBytes))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(d.itemBytes))
	buffer = binary.BigEndian.AppendUint64(buffer, d.id.Number)
	buffer = append(buffer, d.id.Hash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(d.offset))
	buffer = appendTime(buffer, d.releasedAt)
	buffer = append(buffer, d.columns.Encode()...)
	buffer = appendTime(buffer, d.verdict.AcceptedAt)
	buffer = append(buffer, d.verdict.CustodyColumns.Encode()...)
	buffer = append(buffer, d.verdict.SampledColumns.Encode()...)
	return appendChecksum(buffer, start, seed)
}

// decodeDescriptor parses descriptorBytes bytes.
func decodeDescriptor(encoded []byte, seed uint32) (d descriptor, isValid bool) {
	body, isValid := splitChecksum(encoded, seed)
	if !isValid || len(body) != descriptorBodyBytes || body[0] != descriptorVersion {
		return descriptor{}, false
	}
	d = descriptor{
		flags:            body[1],
		rowCount:         int(binary.BigEndian.Uint16(body[2:])),
		pinnedGroupCount: int(binary.BigEndian.Uint16(body[4:])),
		rowBytes:         int(binary.BigEndian.Uint16(body[6:])),
		itemBytes:        int(binary.BigEndian.Uint32(body[8:])),
		id:               round.ID{Number: binary.BigEndian.Uint64(body[12:]), Hash: round.Hash(body[20:52])},
		offset:           int64(binary.BigEndian.Uint64(body[52:])),
		releasedAt:       decodeTime(body[60:]),
		columns:          round.DecodeColumnSet(body[68:84]),
		verdict: Verdict{
			AcceptedAt:     decodeTime(body[84:]),
			CustodyColumns: round.DecodeColumnSet(body[92:108]),
			SampledColumns: round.DecodeColumnSet(body[108:124]),
		},
	}
	return d, d.rowCount <= round.RowCountLimit && d.pinnedGroupCount <= round.ColumnCount &&
		d.rowBytes <= round.CellBytes+maxProofBytes && d.itemBytes <= maxItemBytes &&
		d.offset >= 0 && d.getEnd() > d.offset
}

// appendTime encodes Unix nanoseconds, and the zero time as 1<<63.
func appendTime(buffer []byte, instant time.Time) []byte {
	if instant.IsZero() {
		return binary.BigEndian.AppendUint64(buffer, 1<<63)
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(instant.UnixNano()))
}

func decodeTime(encoded []byte) time.Time {
	if nanoseconds := binary.BigEndian.Uint64(encoded); nanoseconds != 1<<63 {
		return time.Unix(0, int64(nanoseconds)).UTC()
	}
	return time.Time{}
}

// appendChecksum appends the CRC-32C of buffer[start:].
func appendChecksum(buffer []byte, start int, seed uint32) []byte {
	return binary.BigEndian.AppendUint32(buffer, crc32.Update(seed, castagnoliTable, buffer[start:]))
}

// splitChecksum is the inverse of appendChecksum.
func splitChecksum(encoded []byte, seed uint32) (body []byte, isValid bool) {
	bodyBytes := len(encoded) - crc32.Size
	if bodyBytes < 0 {
		return nil, false
	}
	body = encoded[:bodyBytes:bodyBytes]
	return body, crc32.Update(seed, castagnoliTable, body) == binary.BigEndian.Uint32(encoded[bodyBytes:])
}

func computeSeed(name []byte) uint32 { return crc32.Checksum(name, castagnoliTable) }

// decodeStoredHeader parses a log entry's header and checks that it is id's.
func decodeStoredHeader(id round.ID, encoded []byte, seed uint32) (*round.Header, error) {
	body, isValid := splitChecksum(encoded, seed)
	if !isValid {
		return nil, ErrDamaged
	}
	header, err := round.DecodeHeader(body)
	if err != nil || header.ID != id {
		return nil, ErrDamaged
	}
	return header, nil
}
