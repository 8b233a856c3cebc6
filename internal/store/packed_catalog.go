package store

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// maxPackedRoundBytes bounds the mean size of a round in a packed catalog, which is about 80 bytes.
	maxPackedRoundBytes = 256
	// A packed column set starts with its size if it is a list, or else with one of these.
	bitmapSetTag, repeatedSetTag = 254, 255
)

// catalogCoder packs a catalog, or unpacks one. Both directions visit the same fields in the same
// order. The result stays in memory, so it has no version or checksum.
type catalogCoder struct {
	isUnpacking bool
	packed      []byte
	// Offsets, times and column sets are coded relative to the previous one.
	offset, nanoseconds int64
	columns             round.ColumnSet
}

// pack returns a sixth of the catalog's size, without pointers.
func (c *catalog) pack() []byte {
	coder := catalogCoder{packed: make([]byte, 0, len(c.rounds)*maxPackedRoundBytes/2)}
	coder.codeCatalog(c)
	return slices.Clone(coder.packed)
}

// unpack fills an empty catalog with the result of pack.
func (c *catalog) unpack(packed []byte) {
	(&catalogCoder{isUnpacking: true, packed: packed}).codeCatalog(c)
}

func (c *catalogCoder) codeCatalog(coded *catalog) {
	for index := range coded.rounds {
		codeSlice(c, &coded.rounds[index], c.codeVariant)
	}
}

func codeSlice[T any](c *catalogCoder, elements *[]T, codeElement func(*T)) {
	count := len(*elements)
	if codeInteger(c, &count); c.isUnpacking && count > 0 {
		*elements = make([]T, count)
	}
	for index := range *elements {
		codeElement(&(*elements)[index])
	}
}

// codeVariant leaves out the lineage, which is read from the header again when it is needed.
func (c *catalogCoder) codeVariant(v *storedVariant) {
	c.codeBytes(v.Hash[:])
	flags := [...]*bool{&v.IsAccepted, &v.HasTerm, &v.IsCertified, &v.IsSealed, &v.isHeaderLost}
	var bits int
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	codeInteger(c, &bits)
	for index, flag := range flags {
		*flag = bits>>index&1 == 1
	}
	codeInteger(c, &v.RowCount)
	codeInteger(c, &v.PinnedGroupCount)
	for _, instant := range [...]*time.Time{&v.ReleasedAt, &v.SampledAt, &v.verdict.AcceptedAt} {
		c.codeTime(instant)
	}
	for _, item := range [...]*location{&v.header, &v.seal, &v.certificate} {
		c.codeLocation(item)
	}
	codeSlice(c, &v.extents, func(e *extent) {
		c.codeLocation(&e.firstColumn)
		c.codeColumns(&e.written, true)
		c.codeColumns(&e.live, true)
	})
	c.codeColumns(&v.verdict.CustodyColumns, v.IsAccepted)
	c.codeColumns(&v.verdict.SampledColumns, false)
	if c.isUnpacking && v.RowCount == 0 {
		v.Columns = round.AllColumns()
	}
	for index := 0; c.isUnpacking && index < len(v.extents); index++ {
		v.Columns = v.Columns.Union(v.extents[index].live)
	}
}

func (c *catalogCoder) codeBytes(value []byte) {
	if c.isUnpacking {
		c.packed = c.packed[copy(value, c.packed):]
	} else {
		c.packed = append(c.packed, value...)
	}
}

func codeInteger[T int | int64](c *catalogCoder, value *T) {
	if !c.isUnpacking {
		c.packed = binary.AppendVarint(c.packed, int64(*value))
		return
	}
	decoded, size := binary.Varint(c.packed)
	*value, c.packed = T(decoded), c.packed[size:]
}

// codeDifference codes value relative to previous, which it then replaces. An overflow cancels out.
func (c *catalogCoder) codeDifference(value, previous *int64) {
	difference := *value - *previous
	codeInteger(c, &difference)
	*previous += difference
	*value = *previous
}

func (c *catalogCoder) codeTime(instant *time.Time) {
	count := 0
	if !instant.IsZero() {
		count = 1
	}
	if codeInteger(c, &count); count == 1 {
		nanoseconds := instant.UnixNano()
		c.codeDifference(&nanoseconds, &c.nanoseconds)
		*instant = time.Unix(0, nanoseconds).UTC()
	}
}

func (c *catalogCoder) codeLocation(item *location) {
	if codeInteger(c, &item.size); item.size > 0 {
		skippedBytes := item.offset - item.logEntryOffset - descriptorBytes
		codeInteger(c, &skippedBytes)
		c.codeDifference(&item.logEntryOffset, &c.offset)
		item.offset = item.logEntryOffset + descriptorBytes + skippedBytes
	}
}

// codeColumns codes a set in one byte if it equals the last one that had isCommon, which is usually the custody.
func (c *catalogCoder) codeColumns(columns *round.ColumnSet, isCommon bool) {
	var buffer [1 + round.ColumnSetBytes]byte
	switch tag := &buffer[0]; {
	case c.isUnpacking:
	case *columns == c.columns:
		*tag = repeatedSetTag
	case columns.Len() >= round.ColumnSetBytes:
		*tag = bitmapSetTag
		copy(buffer[1:], columns.Encode())
	default:
		for column := range columns.All() {
			*tag++
			buffer[*tag] = byte(column)
		}
	}
	switch c.codeBytes(buffer[:1]); buffer[0] {
	case repeatedSetTag:
		*columns = c.columns
	case bitmapSetTag:
		c.codeBytes(buffer[1:])
		*columns = round.DecodeColumnSet(buffer[1:])
	default:
		c.codeBytes(buffer[1:][:buffer[0]])
		for _, column := range buffer[1:][:buffer[0]] {
			columns.Add(int(column))
		}
	}
	if isCommon {
		c.columns = *columns
	}
}
