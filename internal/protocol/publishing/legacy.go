package publishing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// LegacyAcknowledgement is an acknowledgement that release 0.5.0 or an earlier one has stored.
type LegacyAcknowledgement struct {
	Namespace string
	// Key is zero if the request had none.
	Key       round.Hash
	Reference round.Reference
	// IsTentative is set if the acknowledgement holds only if the chain counts Reference.
	IsTentative bool
	// IsOwn is set if this publisher has committed the submission. HasFirstReply is set if IsDurabilityReduced is known.
	IsOwn, HasFirstReply, IsDurabilityReduced bool
}

// start is where an entry starts.
type start struct {
	round.ID
	offset int
}

func getStart(reference round.Reference) start { return start{reference.Round, reference.Offset} }

func (r locatedRun) getStart() start { return start{r.firstRound, int(r.offset)} }

// position identifies an entry that counts.
type position struct {
	number round.Number
	offset int
}

// legacyEntry is an entry of an index of the first format.
type legacyEntry struct {
	round.IndexEntry
	lastRound round.Number
}

// getRun returns the entry's run for a key or a digest.
func (e legacyEntry) getRun(kind idKind, hash round.Hash) locatedRun {
	fingerprint := computeFingerprint([]Entry{{e.Reference.Length, e.Reference.Digest}})
	return locatedRun{
		keyRun{computeRunID(kind, e.Namespace, hash, 0), fingerprint, uint32(e.Reference.Offset), 1},
		origin{e.Reference.Round, e.lastRound},
	}
}

// legacyKeys converts what releases up to 0.5.0 have written into key runs. Their rounds have an index
// of the first format, and from checkpoint.Contents.FirstSealedRound on a wire.RoundMetadata with the keys.
// Before that round, only the publishers' disks had the keys. Whichever has them renews them.
type legacyKeys struct {
	publisher        round.Hash
	acknowledgements map[start][]LegacyAcknowledgement
	// ownRounds and ownPositions say where the acknowledgements with IsOwn start.
	ownRounds    map[round.ID]bool
	ownPositions map[position]bool
	// entries holds those that convertRound has seen.
	entries map[position]legacyEntry
	// isShared marks the entries whose keys a later round has.
	isShared map[start]bool
}

func newLegacyKeys(publisher identity.NodeID, acknowledgements []LegacyAcknowledgement) legacyKeys {
	l := legacyKeys{
		publisher: round.Hash(publisher), acknowledgements: map[start][]LegacyAcknowledgement{}, ownRounds: map[round.ID]bool{},
		ownPositions: map[position]bool{}, entries: map[position]legacyEntry{}, isShared: map[start]bool{},
	}
	for _, acknowledgement := range acknowledgements {
		at := getStart(acknowledgement.Reference)
		if l.acknowledgements[at] = append(l.acknowledgements[at], acknowledgement); acknowledgement.IsOwn {
			l.ownRounds[at.ID], l.ownPositions[position{at.Number, at.offset}] = true, true
		}
	}
	return l
}

// hasKeys reports whether the disk has the acknowledgement of each submission that ends in header's
// round. Those of one round were stored together, and after those of earlier rounds.
func (l legacyKeys) hasKeys(header *round.Header) bool {
	endsOwnSubmission := slices.ContainsFunc(header.Fragments, func(fragment round.Fragment) bool {
		return fragment.RemainingBytes == 0 && l.ownPositions[position{fragment.FirstRound, fragment.FirstOffset}]
	})
	return header.Term.Publisher == l.publisher && (l.ownRounds[header.ID] || endsOwnSubmission)
}

func (l legacyKeys) findFirstReply(at start) (isDurabilityReduced, isFound bool) {
	for _, acknowledgement := range l.acknowledgements[at] {
		if acknowledgement.HasFirstReply {
			isDurabilityReduced, isFound = isDurabilityReduced || acknowledgement.IsDurabilityReduced, true
		}
	}
	return isDurabilityReduced, isFound
}

// convertRound returns the runs of a round that committed counts. Earlier rounds must be converted first. metadata may be nil.
func (l legacyKeys) convertRound(committed *checkpoint.Checkpoint, id round.ID, entries []round.IndexEntry, metadata *wire.RoundMetadata) *keyRound {
	converted, keys := &keyRound{id: id}, make([]round.Hash, len(entries))
	for _, key := range metadata.GetKeys() {
		keys[key.EntryIndex] = round.Hash(key.Hash)
	}
	for index, listed := range entries {
		if reference := listed.Reference; committed.CountsRange(reference.Round.Number, id.Number) {
			l.entries[position{reference.Round.Number, reference.Offset}] = legacyEntry{listed, id.Number}
			l.appendRuns(converted, legacyEntry{listed, id.Number}, keys[index], reference.Round.Number < committed.FirstSealedRound)
		}
	}
	for _, key := range metadata.GetInheritedKeys() {
		if entry, isKnown := l.entries[position{key.Round, int(key.Offset)}]; isKnown && round.Hash(key.Hash) != (round.Hash{}) {
			converted.appendRun(entry.getRun(kindKey, round.Hash(key.Hash)))
		}
	}
	return converted
}

// appendRuns appends a run for each key of entry. chainKey is zero if its round has none.
func (l legacyKeys) appendRuns(target *keyRound, entry legacyEntry, chainKey round.Hash, mayLackKey bool) {
	keys, at := []round.Hash{chainKey}, getStart(entry.Reference)
	for _, acknowledgement := range l.acknowledgements[at] {
		if acknowledgement.Reference == entry.Reference && acknowledgement.Key != (round.Hash{}) && !slices.Contains(keys, acknowledgement.Key) {
			run := entry.getRun(kindKey, acknowledgement.Key)
			target.appendRun(run)
			keys, target.unshared = append(keys, acknowledgement.Key), append(target.unshared, run)
		}
	}
	if chainKey != (round.Hash{}) {
		target.appendRun(entry.getRun(kindKey, chainKey))
		return
	}
	keyless := entry.getRun(kindDigest, entry.Reference.Digest)
	target.appendRun(keyless)
	switch _, hasAcknowledgement := l.findFirstReply(at); {
	case !mayLackKey || len(keys) > 1:
	case hasAcknowledgement: // Its renewal tells the other publishers that there is no key.
		target.unshared = append(target.unshared, keyless)
	default:
		target.appendRun(entry.getRun(kindUnknownKey, entry.Reference.Digest))
	}
}

// convertAcknowledgements returns the runs of the final acknowledgements whose first round is selected, for rounds that cannot be read.
func (l legacyKeys) convertAcknowledgements(isSelected func(round.ID) bool) *keyRound {
	converted := &keyRound{}
	for at, acknowledgements := range l.acknowledgements {
		if index := slices.IndexFunc(acknowledgements, func(acknowledgement LegacyAcknowledgement) bool { return !acknowledgement.IsTentative }); index >= 0 && isSelected(at.ID) {
			acknowledgement := acknowledgements[index]
			l.appendRuns(converted, legacyEntry{round.IndexEntry{Namespace: acknowledgement.Namespace, Reference: acknowledgement.Reference}, at.Number}, acknowledgement.Key, false)
		}
	}
	converted.unshared = nil // The order of a map must not reach a round.
	return converted
}

// checkUnknownKey returns ErrNotReady while added may repeat an entry whose key no round and no acknowledgement has.
func (t *retryTable) checkUnknownKey(added Submission) error {
	if len(t.legacy.entries) == 0 {
		return nil
	}
	id := computeRunID(kindUnknownKey, added.Namespace, added.Digest, 0)
	found, isFound := t.findRun(id, func(run locatedRun) bool { return !t.legacy.isShared[run.getStart()] })
	if !isFound {
		return nil
	}
	return fmt.Errorf("%w: round %d has the same bytes, and only the publisher that acknowledged it has their idempotency key; "+
		"let that publisher lead, or wait for %s", ErrNotReady, found.firstRound.Number, max(0, found.holder.expiresAt-t.clock.now).Round(time.Second))
}

// splitIndex separates the submissions of an index of the first format from the extent
// of its metadata, which is empty if there is none.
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

// decodeMetadata parses the metadata of a round of the first format in which entryCount submissions end.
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
