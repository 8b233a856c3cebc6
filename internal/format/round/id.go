package round

import (
	"encoding/binary"
	"slices"
)

// IDBytes is the size of an encoded ID: its number (8 bytes, big-endian) and its hash.
const IDBytes = 8 + len(Hash{})

// AppendID appends the encoding of id to encoded.
func AppendID(encoded []byte, id ID) []byte {
	return append(binary.BigEndian.AppendUint64(encoded, id.Number), id.Hash[:]...)
}

// DecodeID returns the ID at the start of encoded, which has at least IDBytes bytes.
func DecodeID(encoded []byte) ID {
	return ID{Number: binary.BigEndian.Uint64(encoded), Hash: Hash(encoded[8:])}
}

// DecodeIDs returns concatenated IDs. It ignores an incomplete last one.
func DecodeIDs(encoded []byte) (ids []ID) {
	for item := range slices.Chunk(encoded[:len(encoded)-len(encoded)%IDBytes], IDBytes) {
		ids = append(ids, DecodeID(item))
	}
	return ids
}
