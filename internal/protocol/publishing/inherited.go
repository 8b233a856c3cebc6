package publishing

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// inheritedKeyBytes bounds what a wire.InheritedKey adds to a record.
const inheritedKeyBytes = 55

// maxUnwrittenKeyCount bounds the backlog to which a delivery is added. Without it, the same bytes only remain a retry for longer.
const maxUnwrittenKeyCount = 4096

// position is where a submission starts. It identifies one that counts.
type position struct {
	number round.Number
	offset int
}

func getPosition(reference round.Reference) position {
	return position{reference.Round.Number, reference.Offset}
}

// inheritedKey is a wire.InheritedKey.
type inheritedKey struct {
	entry *retryEntry
	// hash is zero for the delivery of entry, and if isWarning stands for Acknowledgement.HasUnsealedWarning.
	hash      round.Hash
	isWarning bool
	// packedRound is the undecided round that holds the key, or 0.
	packedRound round.Number
	// sendCount is how often the other publishers were sent the key.
	sendCount int
}

func (k inheritedKey) isDelivery() bool { return k.hash == round.Hash{} && !k.isWarning }

func (k inheritedKey) encodeKey() *wire.InheritedKey {
	start := getPosition(k.entry.Reference)
	return &wire.InheritedKey{Round: start.number, Offset: uint32(start.offset), Hash: k.hash[:], IsDelivered: k.isDelivery(), HasUnsealedWarning: k.isWarning}
}

// inheritedKeys holds the keys, deliveries and warnings that the chain lacks, until a counted round holds them.
type inheritedKeys struct {
	keys []*inheritedKey
	// firstSealedRound is the first round that can have a record.
	firstSealedRound round.Number
}

// addEntry adds what the chain lacks of entry. The keys come first, because only they identify a retry after the delivery.
func (i *inheritedKeys) addEntry(entry *retryEntry) {
	if !entry.isCounted {
		return
	}
	i.addWarning(entry)
	for _, hash := range entry.keys {
		if !slices.Contains(entry.sharedKeys, hash) {
			entry.sharedKeys, i.keys = append(entry.sharedKeys, hash), append(i.keys, &inheritedKey{entry: entry, hash: hash})
		}
	}
	if entry.IsDelivered && !entry.isDeliveryShared && len(i.keys) < maxUnwrittenKeyCount {
		entry.isDeliveryShared, i.keys = true, append(i.keys, &inheritedKey{entry: entry})
	}
}

// addWarning adds the warning of a counted entry, unless its seals or the chain have it.
func (i *inheritedKeys) addWarning(entry *retryEntry) {
	isUnsealed := entry.HasUnsealedWarning || entry.IsDurabilityReduced && entry.Reference.Round.Number < i.firstSealedRound
	if isUnsealed && !entry.isWarningShared {
		entry.isWarningShared, i.keys = true, append(i.keys, &inheritedKey{entry: entry, isWarning: true})
	}
}

// mergeInherited adds key, which was known by round newest, to entry.
func (t *retryTable) mergeInherited(entry *retryEntry, key *wire.InheritedKey, newest round.Number) {
	t.addKeys(entry, round.Hash(key.Hash))
	if key.HasUnsealedWarning {
		entry.setUnsealedWarning()
	}
	if key.IsDelivered && !entry.IsDelivered {
		t.setDelivered(entry, newest)
	}
}

// applyInherited merges the inherited keys of the scanned rounds, whose submissions the table must have.
func (t *retryTable) applyInherited(scan *chainScan) {
	isWritten := map[inheritedKey]bool{}
	for _, counted := range slices.Backward(scan.rounds) {
		for _, key := range counted.record.GetInheritedKeys() {
			if entry := t.byPosition[position{key.Round, int(key.Offset)}]; entry != nil {
				t.mergeInherited(entry, key, counted.id.Number)
				entry.sharedKeys, entry.isDeliveryShared = appendKey(entry.sharedKeys, round.Hash(key.Hash)), entry.isDeliveryShared || key.IsDelivered
				entry.isWarningShared = entry.isWarningShared || key.HasUnsealedWarning
				isWritten[inheritedKey{entry: entry, hash: round.Hash(key.Hash), isWarning: key.HasUnsealedWarning}] = true
			}
		}
	}
	t.inherited.firstSealedRound = scan.target.FirstSealedRound
	t.inherited.keys = slices.DeleteFunc(t.inherited.keys, func(key *inheritedKey) bool {
		return !key.entry.isCounted || isWritten[inheritedKey{entry: key.entry, hash: key.hash, isWarning: key.isWarning}]
	})
}

// mergeUnwritten merges the result of another publisher's listUnwritten.
func (t *retryTable) mergeUnwritten(keys []*wire.InheritedKey, newest round.Number) {
	for _, key := range keys {
		if entry := t.byPosition[position{key.Round, int(key.Offset)}]; entry != nil && entry.Reference.Round.Hash == round.Hash(key.HeaderHash) {
			t.mergeInherited(entry, key, newest)
			t.inherited.addEntry(entry)
		}
	}
}

// listUnwritten returns the keys of one wire.UnwrittenRecords, the least often sent first.
func (i *inheritedKeys) listUnwritten() (listed []*wire.InheritedKey) {
	sorted := slices.SortedStableFunc(slices.Values(i.keys), func(a, b *inheritedKey) int { return cmp.Compare(a.sendCount, b.sendCount) })
	for _, key := range sorted[:min(len(sorted), wire.MaxUnwrittenCount)] {
		encoded := key.encodeKey()
		encoded.HeaderHash = slices.Clone(key.entry.Reference.Round.Hash[:])
		listed, key.sendCount = append(listed, encoded), key.sendCount+1
	}
	return listed
}

// countUnpackedBytes returns the size of the warnings and the keys from before records, for which a round gets
// rows if it has none, and that of the others, which wait for a round with data.
func (i *inheritedKeys) countUnpackedBytes() (requiredBytes, optionalBytes int) {
	for _, key := range i.keys {
		switch {
		case key.packedRound != 0:
		case key.isWarning, key.entry.Reference.Round.Number < i.firstSealedRound && !key.isDelivery():
			requiredBytes += inheritedKeyBytes
		default:
			optionalBytes += inheritedKeyBytes
		}
	}
	return requiredBytes, optionalBytes
}

// packKeys returns up to maxBytes of keys for round number.
func (i *inheritedKeys) packKeys(number round.Number, maxBytes int) (packed []*wire.InheritedKey) {
	for _, key := range i.keys {
		if key.packedRound == 0 && len(packed) < maxBytes/inheritedKeyBytes {
			key.packedRound, packed = number, append(packed, key.encodeKey())
		}
	}
	return packed
}

// discardRounds undoes packKeys for the rounds from first to last.
func (i *inheritedKeys) discardRounds(first, last round.Number) {
	for _, key := range i.keys {
		if first <= key.packedRound && key.packedRound <= last {
			key.packedRound = 0
		}
	}
}

// decideRounds removes the keys whose rounds count, and lets those of the other decided rounds be packed again.
func (i *inheritedKeys) decideRounds(committed *checkpoint.Checkpoint) {
	last := committed.Round.Number
	i.keys = slices.DeleteFunc(i.keys, func(key *inheritedKey) bool {
		return !key.entry.isCounted || key.packedRound > 0 && key.packedRound <= last && committed.CountsRound(key.packedRound)
	})
	i.discardRounds(0, last)
}
