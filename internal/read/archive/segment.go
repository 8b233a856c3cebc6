package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	formatVersion = 1
	segmentMagic  = "colonnade-archive\n"
	// prefixBytes is the size of the magic, the version and the metadata's length.
	prefixBytes = len(segmentMagic) + 1 + 4

	// maxSegmentRounds bounds the counted rounds of a segment.
	maxSegmentRounds = 512
	// These bound what a reader allocates for an untrusted length. The largest legal values are lower.
	maxMetadataBytes, maxIndexRecordBytes, maxUpdatesBytes = 16 << 20, 64 << 20, 64 << 20

	segmentDirectory, updatesDirectory = "rounds", "updates"
	// shardRounds round numbers share a directory.
	shardRounds = 100_000
)

// segmentName has the rounds that a segment decides, and the configuration version that verifies it.
type segmentName struct {
	first, last round.Number
	version     uint64
}

// getKeyBefore returns a key that precedes those of the segments that end in round last or later, and follows all others.
func getKeyBefore(last round.Number) string {
	return fmt.Sprintf("%s/%015d/%020d", segmentDirectory, last/shardRounds, last)
}

func (n segmentName) String() string {
	return fmt.Sprintf("%s-%d-%d.segment", getKeyBefore(n.last), n.first, n.version)
}

func parseSegmentName(key string) (name segmentName, ok bool) {
	_, err := fmt.Sscanf(path.Base(key), "%d-%d-%d.segment", &name.last, &name.first, &name.version)
	return name, err == nil && name.String() == key && name.first > 0 && name.first <= name.last && name.last <= math.MaxInt64
}

func getUpdatesKey(version uint64) string { return fmt.Sprintf("%s/%020d", updatesDirectory, version) }

// span is a byte range of a segment.
type span struct{ offset, length int64 }

func (s span) getEnd() int64 { return s.offset + s.length }

// storedRound locates a counted round's parts.
type storedRound struct {
	header *round.Header
	// index has the cells of certificate.ListIndexCells, and then a bitmap of the entries that data holds.
	index span
	// certificate and data may be empty.
	certificate, data span
}

// segment is decoded metadata, none of which is verified. It is immutable.
type segment struct {
	segmentName
	namespaces []string
	proof      []byte
	// rounds is ascending, and ends with round last.
	rounds []storedRound
	// hash covers the name and the metadata, which has metadataBytes.
	hash          round.Hash
	metadataBytes int
}

// encodeMetadata returns the bytes that precede the first index. It reads only the lengths of the spans.
func (s *segment) encodeMetadata() []byte {
	builder := cryptobyte.NewBuilder(append([]byte(segmentMagic), formatVersion))
	builder.AddUint32LengthPrefixed(func(metadata *cryptobyte.Builder) {
		metadata.AddUint24LengthPrefixed(func(list *cryptobyte.Builder) {
			for _, namespace := range s.namespaces {
				list.AddUint8LengthPrefixed(func(item *cryptobyte.Builder) { item.AddBytes([]byte(namespace)) })
			}
		})
		metadata.AddUint24LengthPrefixed(func(item *cryptobyte.Builder) { item.AddBytes(s.proof) })
		for _, stored := range s.rounds {
			metadata.AddUint16LengthPrefixed(func(item *cryptobyte.Builder) { item.AddBytes(stored.header.Encode()) })
			metadata.AddUint32(uint32(stored.index.length))
			metadata.AddUint32(uint32(stored.certificate.length))
			metadata.AddUint64(uint64(stored.data.length))
		}
	})
	return builder.BytesOrPanic()
}

// decodePrefix returns the length of the metadata.
func decodePrefix(prefix []byte) (int, error) {
	length := binary.BigEndian.Uint32(prefix[prefixBytes-4:])
	switch version := prefix[len(segmentMagic)]; {
	case string(prefix[:len(segmentMagic)]) != segmentMagic:
		return 0, errors.New("it is not a segment")
	case version != formatVersion:
		return 0, fmt.Errorf("its format version is %d, and this program reads version %d", version, formatVersion)
	case length > maxMetadataBytes:
		return 0, fmt.Errorf("its metadata has %d bytes, expected at most %d", length, maxMetadataBytes)
	}
	return int(length), nil
}

// decodeSegment parses the metadata that follows the prefix, and retains it.
func decodeSegment(name segmentName, metadata []byte) (*segment, error) {
	errMalformed := errors.New("its metadata is malformed")
	s := &segment{segmentName: name, hash: sha256.Sum256(append([]byte(name.String()), metadata...)), metadataBytes: len(metadata)}
	var namespaces, item cryptobyte.String
	input := cryptobyte.String(metadata)
	if !input.ReadUint24LengthPrefixed(&namespaces) || !input.ReadUint24LengthPrefixed((*cryptobyte.String)(&s.proof)) {
		return nil, errMalformed
	}
	for namespaces.ReadUint8LengthPrefixed(&item) {
		s.namespaces = append(s.namespaces, string(item))
	}
	for previous := name.first - 1; !input.Empty(); {
		var indexBytes, certificateBytes uint32
		var dataBytes uint64
		if !input.ReadUint16LengthPrefixed(&item) || !input.ReadUint32(&indexBytes) || !input.ReadUint32(&certificateBytes) || !input.ReadUint64(&dataBytes) ||
			len(s.rounds) == maxSegmentRounds || indexBytes > maxIndexRecordBytes || certificateBytes > certificate.MaxBytes || dataBytes > math.MaxInt64/2/maxSegmentRounds {
			return nil, errMalformed
		}
		header, err := round.DecodeHeader(item)
		if err != nil {
			return nil, err
		} else if header.Number <= previous {
			return nil, fmt.Errorf("its round %d follows round %d", header.Number, previous)
		}
		previous = header.Number
		s.rounds = append(s.rounds, storedRound{header, span{length: int64(indexBytes)}, span{length: int64(certificateBytes)}, span{length: int64(dataBytes)}})
	}
	if len(s.rounds) == 0 || s.getLastRound().header.Number != name.last {
		return nil, fmt.Errorf("it lacks round %d", name.last)
	}
	s.assignOffsets()
	return s, nil
}

// assignOffsets puts all indexes first, so that a list without data reads one range. The certificates and the data follow.
func (s *segment) assignOffsets() {
	offset := int64(prefixBytes + s.metadataBytes)
	for part := range 3 {
		for index := range s.rounds {
			stored := &s.rounds[index]
			next := []*span{&stored.index, &stored.certificate, &stored.data}[part]
			next.offset, offset = offset, offset+next.length
		}
	}
}

func (s *segment) getLastRound() storedRound { return s.rounds[len(s.rounds)-1] }

func (s *segment) countBytes() int64 { return s.getLastRound().data.getEnd() }

// findRound returns the index in rounds of the first at or after number.
func (s *segment) findRound(number round.Number) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.rounds, number, func(stored storedRound, number round.Number) int { return cmp.Compare(stored.header.Number, number) })
}
