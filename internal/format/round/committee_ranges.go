package round

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

const (
	// MaxCommitteeRangeCount bounds the ranges that a node records, and that a configuration update lists.
	MaxCommitteeRangeCount = 768
	// CommitteeRangeBytes is the size of an encoded CommitteeRange.
	CommitteeRangeBytes = len(Hash{}) + 8 + 8
)

// CommitteeRange names the Term.Committee of the chain's rounds from First to Last.
type CommitteeRange struct {
	// Committee is zero for the rounds of term 0.
	Committee   Hash
	First, Last Number
}

// CommitteeRanges is ascending, and has no overlap and no adjacent ranges of one committee.
// The committee of a round between two ranges is unknown. Its methods never modify it.
type CommitteeRanges []CommitteeRange

// GetLastRound returns the end of the last range, or 0.
func (r CommitteeRanges) GetLastRound() Number {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1].Last
}

// FindCommittee returns the committee of a round, if a range has that round.
func (r CommitteeRanges) FindCommittee(number Number) (committee Hash, isFound bool) {
	index, _ := slices.BinarySearchFunc(r, number, func(listed CommitteeRange, number Number) int { return cmp.Compare(listed.Last, number) })
	if index == len(r) || r[index].First > number {
		return Hash{}, false
	}
	return r[index].Committee, true
}

// Append returns r with the parts of added that follow its last round. So it never changes a statement of r.
func (r CommitteeRanges) Append(added ...CommitteeRange) CommitteeRanges {
	r = slices.Clone(r)
	for _, next := range added {
		last := r.GetLastRound()
		switch next.First = max(next.First, last+1); {
		case next.First > next.Last:
		case len(r) > 0 && next.First == last+1 && next.Committee == r[len(r)-1].Committee:
			r[len(r)-1].Last = next.Last
		default:
			r = append(r, next)
		}
	}
	return r
}

// Clip returns the statements of r about the rounds from first to last.
func (r CommitteeRanges) Clip(first, last Number) (clipped CommitteeRanges) {
	for _, listed := range r {
		if listed.First, listed.Last = max(listed.First, first), min(listed.Last, last); listed.First <= listed.Last {
			clipped = append(clipped, listed)
		}
	}
	return clipped
}

// Encode returns each range as Committee (32 bytes), and the big-endian First (8) and Last (8).
func (r CommitteeRanges) Encode() (encoded []byte) {
	for _, listed := range r {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(encoded, listed.Committee[:]...), listed.First), listed.Last)
	}
	return encoded
}

// DecodeCommitteeRanges is the inverse of Encode, for up to MaxCommitteeRangeCount ranges.
func DecodeCommitteeRanges(encoded []byte) (decoded CommitteeRanges, _ error) {
	if len(encoded)%CommitteeRangeBytes != 0 || len(encoded) > MaxCommitteeRangeCount*CommitteeRangeBytes {
		return nil, fmt.Errorf("%d bytes are not at most %d whole committee ranges", len(encoded), MaxCommitteeRangeCount)
	}
	for item := range slices.Chunk(encoded, CommitteeRangeBytes) {
		numbers, last := item[len(Hash{}):], decoded.GetLastRound()
		next := CommitteeRange{Committee: Hash(item), First: binary.BigEndian.Uint64(numbers), Last: binary.BigEndian.Uint64(numbers[8:])}
		if next.First <= last || next.First > next.Last || next.Last > math.MaxInt64 ||
			len(decoded) > 0 && next.First == last+1 && next.Committee == decoded[len(decoded)-1].Committee {
			return nil, fmt.Errorf("committee range %d is empty, out of order or part of the previous one", len(decoded))
		}
		decoded = append(decoded, next)
	}
	return decoded, nil
}
