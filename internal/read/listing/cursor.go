package listing

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	cursorVersion   = 1
	cursorBodyBytes = 1 + 8 + 4 + 32 + 8
)

// ErrMalformedCursor is wrapped by every error of ParseCursor.
var ErrMalformedCursor = errors.New("malformed cursor")

// Cursor is a position between two entries of a namespace. It depends only on the chain,
// so every server and client agrees on it. The zero value precedes the oldest retained entry.
//
// Its text form is the URL-safe base64 of the version (1 byte), NextRound (8), RemainingCount (4), Hash
// (32), Configuration (8) and a CRC-32 (4). If RemainingCount is positive, the CRC-32 also covers the namespace.
type Cursor struct {
	// NextRound is the first round that may have an entry after the cursor.
	NextRound round.Number
	// RemainingCount of the namespace's records in NextRound follow the cursor. Those before it are not counted, because the
	// first may leave the list when its first round expires. If it is 0, all follow, and the cursor fits every namespace.
	// In a grouped index, it includes invalid records and those that do not count, so a page reads no others to find its own.
	RemainingCount int
	// Hash is that of NextRound if RemainingCount is positive, and otherwise that of the round before, or zero if
	// unknown. It reveals a cursor into rounds that the operator has given up, whose numbers are used again.
	Hash round.Hash
	// Configuration is that of the term of the header with Hash, or of a checkpoint that counts it. It tells a
	// server that is behind from a chain that an update has shortened.
	Configuration uint64
}

// GetCursorAfter returns the cursor that follows all entries of the counted round id.
func GetCursorAfter(id round.ID, term round.Term) Cursor {
	return Cursor{NextRound: id.Number + 1, Hash: id.Hash, Configuration: term.Configuration}
}

// getLastRound returns the round that has Hash.
func (c Cursor) getLastRound() round.ID {
	if c.RemainingCount == 0 && c.NextRound > 0 {
		return round.ID{Number: c.NextRound - 1, Hash: c.Hash}
	}
	return round.ID{Number: c.NextRound, Hash: c.Hash}
}

func (c Cursor) computeChecksum(body []byte, namespace string) uint32 {
	if c.RemainingCount == 0 {
		namespace = ""
	}
	return crc32.Update(crc32.ChecksumIEEE(body), crc32.IEEETable, []byte(namespace))
}

// Format returns the text form of a cursor of namespace.
func (c Cursor) Format(namespace string) string {
	body := binary.BigEndian.AppendUint64(append(make([]byte, 0, cursorBodyBytes+crc32.Size), cursorVersion), c.NextRound)
	body = append(binary.BigEndian.AppendUint32(body, uint32(c.RemainingCount)), c.Hash[:]...)
	body = binary.BigEndian.AppendUint64(body, c.Configuration)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(body, c.computeChecksum(body, namespace)))
}

// ParseCursor is the inverse of Format. An empty text is the zero Cursor.
func ParseCursor(namespace, text string) (Cursor, error) {
	if text == "" {
		return Cursor{}, nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil && len(encoded) == cursorBodyBytes+crc32.Size && encoded[0] == cursorVersion {
		body, count := encoded[:cursorBodyBytes], binary.BigEndian.Uint32(encoded[9:])
		c := Cursor{
			NextRound: binary.BigEndian.Uint64(body[1:]), RemainingCount: int(count), Hash: round.Hash(body[13:]), Configuration: binary.BigEndian.Uint64(body[45:]),
		}
		isInRange := c.NextRound > 0 && c.NextRound <= math.MaxInt64 && count <= math.MaxInt32
		if isInRange && c.computeChecksum(body, namespace) == binary.BigEndian.Uint32(encoded[cursorBodyBytes:]) {
			return c, nil
		}
	}
	return Cursor{}, fmt.Errorf("%w: %.80q is not a cursor of the namespace %q", ErrMalformedCursor, text, namespace)
}
