package publishing

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// A round's metadata is the end of its data, and holds its key runs. It shares the round with
// the index, so a key counts exactly if its entries do. Each run is encoded, with big-endian
// integers, as its ID (16), the fingerprint (16), the offset (4) and the entry count (4). If the count
// has hasOriginFlag, the first round's number (8) and hash (32) and the last round's number (8) follow.
const (
	keyRunBytes   = 16 + 16 + 4 + 4
	originBytes   = 8 + 32 + 8
	hasOriginFlag = 1 << 31
)

// shortHash is the start of a SHA-256. A collision takes 2^64 attempts, and concerns only the namespace that made them.
type shortHash [16]byte

// keyRun records that consecutive entries of a submission lie one after another in a round, from offset
// on. A retry supplies their lengths and digests, so the size of a run does not depend on entryCount.
type keyRun struct {
	// id is the result of getRunID for the first entry.
	id shortHash
	// fingerprint tells a retry from other data with the same key.
	fingerprint        shortHash
	offset, entryCount uint32
}

// origin says which rounds hold the entries of a run. They count if all from firstRound to lastRound do.
// Only a run of one entry spans several.
type origin struct {
	firstRound round.ID
	lastRound  round.Number
}

type locatedRun struct {
	keyRun
	origin
}

// idKind says what a run's ID is derived from.
type idKind byte

const (
	kindKey idKind = iota
	// kindDigest identifies a submission that an earlier format has stored without a key.
	kindDigest
	// kindUnknownKey identifies, by its digest, an entry whose key only another publisher's disk may have.
	kindUnknownKey
)

func computeRunID(kind idKind, namespace string, hash round.Hash, entryIndex int) shortHash {
	input := binary.BigEndian.AppendUint32(append([]byte{byte(kind)}, hash[:]...), uint32(entryIndex))
	digest := sha256.Sum256(append(input, namespace...))
	return shortHash(digest[:])
}

func (s Submission) hasKey() bool { return s.Key != round.Hash{} }

// getRunID returns the ID of the run that starts with an entry.
func (s Submission) getRunID(entryIndex int) shortHash {
	if s.hasKey() {
		return computeRunID(kindKey, s.Namespace, s.Key, entryIndex)
	}
	return computeRunID(kindDigest, s.Namespace, s.Digest, entryIndex)
}

func computeFingerprint(entries []Entry) shortHash {
	digest, input := sha256.New(), make([]byte, 0, 8+sha256.Size)
	for index := range entries {
		digest.Write(append(binary.BigEndian.AppendUint64(input, uint64(entries[index].Length)), entries[index].Digest[:]...))
	}
	return shortHash(digest.Sum(nil))
}

// encodeRuns returns the metadata of round number.
func encodeRuns(number round.Number, runs []locatedRun) (encoded []byte) {
	for _, run := range runs {
		encoded = binary.BigEndian.AppendUint32(append(append(encoded, run.id[:]...), run.fingerprint[:]...), run.offset)
		if run.firstRound.Number == number {
			encoded = binary.BigEndian.AppendUint32(encoded, run.entryCount)
			continue
		}
		encoded = binary.BigEndian.AppendUint32(encoded, run.entryCount|hasOriginFlag)
		encoded = append(binary.BigEndian.AppendUint64(encoded, run.firstRound.Number), run.firstRound.Hash[:]...)
		encoded = binary.BigEndian.AppendUint64(encoded, run.lastRound)
	}
	return encoded
}

var errMalformedRuns = errors.New("the metadata has a malformed key run")

// decodeRuns parses the metadata of round id.
func decodeRuns(id round.ID, encoded []byte) (*keyRound, error) {
	decoded := &keyRound{id: id, runs: make([]keyRun, 0, len(encoded)/keyRunBytes)}
	for len(encoded) > 0 {
		if len(encoded) < keyRunBytes {
			return nil, errMalformedRuns
		}
		count := binary.BigEndian.Uint32(encoded[36:])
		run := locatedRun{
			keyRun{shortHash(encoded), shortHash(encoded[16:]), binary.BigEndian.Uint32(encoded[32:]), count &^ hasOriginFlag},
			origin{id, id.Number},
		}
		if encoded = encoded[keyRunBytes:]; count&hasOriginFlag != 0 {
			if len(encoded) < originBytes {
				return nil, errMalformedRuns
			}
			run.firstRound = round.ID{Number: binary.BigEndian.Uint64(encoded), Hash: round.Hash(encoded[8:])}
			run.lastRound, encoded = binary.BigEndian.Uint64(encoded[40:]), encoded[originBytes:]
		}
		if run.entryCount == 0 || run.offset > math.MaxInt32 || run.firstRound.Number > run.lastRound || run.lastRound > id.Number {
			return nil, errMalformedRuns
		}
		decoded.appendRun(run)
	}
	return decoded, nil
}
