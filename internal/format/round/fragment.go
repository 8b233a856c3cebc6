package round

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	// MaxFragmentCount bounds the fragments of one header.
	MaxFragmentCount = 128

	fragmentBytes = 8 + 4 + 4 + 4 + 8
)

// ErrContradicted is wrapped by every error of Reference.Locate.
var ErrContradicted = errors.New("the header contradicts the reference")

// Fragment is the part that one round holds of a submission that spans several.
// Fragments are in the header, so that a reader, and a verifier of certificates,
// finds all rounds of a reference without reading any payload.
//
// The encoding, with big-endian integers, is: FirstRound (8 bytes), FirstOffset
// (4), Offset (4), Length (4) and RemainingBytes (8).
type Fragment struct {
	// FirstRound and FirstOffset are those of the submission's reference.
	FirstRound  Number
	FirstOffset int
	Extent
	// RemainingBytes is the size of the submission's fragments in later rounds.
	RemainingBytes int64
}

func (f Fragment) appendEncoding(encoded []byte) []byte {
	encoded = binary.BigEndian.AppendUint64(encoded, f.FirstRound)
	for _, value := range []int{f.FirstOffset, f.Offset, f.Length} {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(value))
	}
	return binary.BigEndian.AppendUint64(encoded, uint64(f.RemainingBytes))
}

// decodeFragments parses whole fragments, which must lie within dataBytes.
func decodeFragments(encoded []byte, dataBytes int) (fragments []Fragment, err error) {
	if count := len(encoded) / fragmentBytes; count > MaxFragmentCount {
		return nil, fmt.Errorf("%d fragments exceed the limit of %d", count, MaxFragmentCount)
	}
	for fields := range slices.Chunk(encoded, fragmentBytes) {
		firstOffset, offset, length := binary.BigEndian.Uint32(fields[8:]), binary.BigEndian.Uint32(fields[12:]), binary.BigEndian.Uint32(fields[16:])
		remainingBytes := binary.BigEndian.Uint64(fields[20:])
		if int64(offset)+int64(length) > int64(dataBytes) || firstOffset > RowCountLimit*RowPayloadBytes || remainingBytes > math.MaxInt64/2 {
			return nil, fmt.Errorf("fragment %d is outside the %d data bytes", len(fragments), dataBytes)
		}
		fragments = append(fragments, Fragment{
			FirstRound: binary.BigEndian.Uint64(fields), FirstOffset: int(firstOffset),
			Extent: Extent{Offset: int(offset), Length: int(length)}, RemainingBytes: int64(remainingBytes),
		})
	}
	return fragments, nil
}

// HasFragment reports whether fragment, of a header that continues r.Round, holds bytes of r.
func (r Reference) HasFragment(fragment Fragment) bool {
	return fragment.FirstRound == r.Round.Number && fragment.FirstOffset == r.Offset
}

// Locate returns the part of header's payload that holds bytes of r, given that
// earlier rounds hold the first position bytes. header is r.Round or continues
// it, and a later round may give an empty extent. The reference ends in the
// round where position plus the extent's length is r.Length.
func (r Reference) Locate(header *Header, position int64) (Extent, error) {
	isFirst, remainingBytes := header.ID == r.Round, r.Length-position
	if remainingBytes == 0 {
		return Extent{}, nil
	}
	if isFirst && r.Offset >= header.DataBytes {
		return Extent{}, fmt.Errorf("%w: offset %d is outside the %d data bytes of round %d", ErrContradicted, r.Offset, header.DataBytes, header.Number)
	}
	index := slices.IndexFunc(header.Fragments, r.HasFragment)
	switch isVersion1 := header.encoded[0] == headerVersion1; {
	case index >= 0:
		if fragment := header.Fragments[index]; int64(fragment.Length)+fragment.RemainingBytes == remainingBytes {
			return fragment.Extent, nil
		}
	case !isFirst && isVersion1:
		return Extent{Length: int(min(remainingBytes, int64(header.DataBytes)))}, nil
	case !isFirst:
		return Extent{}, nil
	case isVersion1 || r.Length <= int64(header.DataBytes-r.Offset):
		return Extent{Offset: r.Offset, Length: int(min(r.Length, int64(header.DataBytes-r.Offset)))}, nil
	}
	return Extent{}, fmt.Errorf("%w: round %d has no fragment of %d bytes that start at offset %d of round %d",
		ErrContradicted, header.Number, r.Length, r.Offset, r.Round.Number)
}
