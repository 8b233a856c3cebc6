package round

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// ColumnSetBytes is the size of an encoded ColumnSet.
const ColumnSetBytes = ColumnCount / 8

// ColumnSet is a set of column indexes. The zero value is the empty set.
type ColumnSet [2]uint64

// AllColumns returns the set of all columns.
func AllColumns() ColumnSet { return ColumnSet{^uint64(0), ^uint64(0)} }

// DataColumns returns the first DataColumnCount columns, which hold the rows themselves.
func DataColumns() ColumnSet { return ColumnSet{^uint64(0)} }

// NewColumnSet returns the set of the given columns, each in [0, ColumnCount).
func NewColumnSet(columns ...int) ColumnSet {
	var set ColumnSet
	for _, column := range columns {
		set.Add(column)
	}
	return set
}

// DecodeColumnSet is the inverse of Encode. Input of another length than
// ColumnSetBytes gives the empty set.
func DecodeColumnSet(encoded []byte) ColumnSet {
	if len(encoded) != ColumnSetBytes {
		return ColumnSet{}
	}
	return ColumnSet{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
}

// Encode returns the set as a little-endian bitmap.
func (s ColumnSet) Encode() []byte {
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, ColumnSetBytes), s[0])
	return binary.LittleEndian.AppendUint64(encoded, s[1])
}

// Add inserts column.
func (s *ColumnSet) Add(column int) { s[column>>6] |= 1 << (column & 63) }

// Remove deletes column.
func (s *ColumnSet) Remove(column int) { s[column>>6] &^= 1 << (column & 63) }

// Has reports whether column is in the set. An index out of range is not.
func (s ColumnSet) Has(column int) bool {
	return uint(column) < ColumnCount && s[column>>6]&(1<<(column&63)) != 0
}

// Len returns the number of columns in the set.
func (s ColumnSet) Len() int { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

// IsEmpty reports whether the set has no column.
func (s ColumnSet) IsEmpty() bool { return s == ColumnSet{} }

// Union returns the columns in s or other.
func (s ColumnSet) Union(other ColumnSet) ColumnSet {
	return ColumnSet{s[0] | other[0], s[1] | other[1]}
}

// Intersect returns the columns in both s and other.
func (s ColumnSet) Intersect(other ColumnSet) ColumnSet {
	return ColumnSet{s[0] & other[0], s[1] & other[1]}
}

// Subtract returns the columns in s and not in other.
func (s ColumnSet) Subtract(other ColumnSet) ColumnSet {
	return ColumnSet{s[0] &^ other[0], s[1] &^ other[1]}
}

// Contains reports whether every column of other is in s.
func (s ColumnSet) Contains(other ColumnSet) bool { return other.Subtract(s).IsEmpty() }

// All iterates over the columns in ascending order.
func (s ColumnSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for wordIndex, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(wordIndex<<6 | bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// List returns the columns in ascending order, never nil.
func (s ColumnSet) List() []int { return slices.AppendSeq(make([]int, 0, s.Len()), s.All()) }

// CountBelow returns the number of the set's columns that are less than column.
func (s ColumnSet) CountBelow(column int) int {
	return bits.OnesCount64(s[0]&(1<<min(column, 64)-1)) + bits.OnesCount64(s[1]&(1<<max(column-64, 0)-1))
}
