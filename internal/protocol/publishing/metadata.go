package publishing

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// A round's wire.RoundMetadata is the end of its data, and has the last entry of its
// index. It shares the round with the index entries that it describes, so a key counts
// exactly if its submission does.
const (
	// retryKeyBytes bounds what a wire.RetryKey adds to metadata.
	retryKeyBytes = 40
	// emptyMetadataBytes is the size of the metadata's index entry.
	emptyMetadataBytes = 1 + len(round.ReservedNamespace) + round.ReferenceBytes
)

// GetEntryBytes returns what a round needs for a submission that ends in it, besides the bytes.
func GetEntryBytes(namespace string) int { return round.GetIndexEntryBytes(namespace) + retryKeyBytes }

func (s Submission) getEntryBytes() int { return GetEntryBytes(s.Namespace) }

// encodeTrailer sets the metadata and the index of a draft that takes no further data.
func (d *draft) encodeTrailer(number round.Number) {
	var index []byte
	metadata, entryCount := &wire.RoundMetadata{}, uint32(0)
	for _, packed := range d.pieces {
		if packed.getRemainingBytes() > 0 {
			continue
		}
		source := packed.source
		index = round.IndexEntry{Namespace: source.Namespace, Reference: packed.getReference(number)}.AppendEncoding(index)
		if source.hasKey() {
			metadata.Keys = append(metadata.Keys, &wire.RetryKey{EntryIndex: entryCount, Hash: source.Key[:]})
		}
		entryCount++
	}
	encoded, _ := proto.Marshal(metadata) // It has no string, so nothing can fail.
	if len(encoded) > 0 {
		index = round.IndexEntry{Namespace: round.ReservedNamespace, Reference: round.Reference{
			Round: round.ID{Number: number}, Offset: d.dataBytes, Length: int64(len(encoded)),
			Digest: sha256.Sum256(encoded),
		}}.AppendEncoding(index)
	}
	d.metadataBytes, d.trailer = len(encoded), slices.Concat(encoded, index)
}

// splitIndex separates the submissions of header's index from the extent of its
// metadata, which is empty if there is none.
func splitIndex(header *round.Header, index []byte) (entries []round.IndexEntry, metadata round.Extent, err error) {
	entries, err = header.DecodeIndex(index)
	if len(entries) == 0 || entries[len(entries)-1].Namespace != round.ReservedNamespace {
		return entries, metadata, err
	}
	reference := entries[len(entries)-1].Reference
	if reference.Round != header.ID || reference.Length > int64(header.DataBytes-reference.Offset) {
		return nil, metadata, fmt.Errorf("the metadata of round %d lies outside its data", header.Number)
	}
	return entries[:len(entries)-1], round.Extent{Offset: reference.Offset, Length: int(reference.Length)}, nil
}

// decodeMetadata parses the metadata of a round in which entryCount submissions end.
func decodeMetadata(encoded []byte, entryCount int) (*wire.RoundMetadata, error) {
	metadata := &wire.RoundMetadata{}
	if err := errors.Join(proto.Unmarshal(encoded, metadata), metadata.Validate()); err != nil {
		return nil, fmt.Errorf("invalid metadata: %w", err)
	}
	for _, key := range metadata.Keys {
		if int64(key.EntryIndex) >= int64(entryCount) {
			return nil, fmt.Errorf("entry_index is %d, but the index has %d submissions", key.EntryIndex, entryCount)
		}
	}
	return metadata, nil
}
