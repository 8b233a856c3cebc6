package publishing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// inheritedKeyBytes bounds what a wire.InheritedKey adds to a record.
const inheritedKeyBytes = 53

// position is where a submission starts. It identifies one that counts.
type position struct {
	number round.Number
	offset int
}

func getPosition(reference round.Reference) position {
	return position{reference.Round.Number, reference.Offset}
}

// inheritedKey is an idempotency key of a round from before checkpoints, which has no record.
type inheritedKey struct {
	position
	hash round.Hash
	// packedRound is the undecided round that holds the key, or 0.
	packedRound round.Number
}

// inheritedKeys holds the keys that only the Spool has, until a counted round holds them.
type inheritedKeys struct{ keys []inheritedKey }

// applyScan adds the inherited keys of the scanned rounds to retries, which must have
// their submissions, and finds those of retries that the chain lacks.
func (i *inheritedKeys) applyScan(scan *chainScan, retries *retryTable) {
	written := map[position][]round.Hash{}
	for _, counted := range scan.rounds {
		for _, key := range counted.record.GetInheritedKeys() {
			start := position{key.Round, int(key.Offset)}
			written[start] = appendKey(written[start], round.Hash(key.Hash))
		}
	}
	isFullScan := scan.base == round.ID{}
	if isFullScan {
		i.keys = nil
	} else if len(written) == 0 {
		return
	}
	for _, entry := range slices.Clone(retries.history) {
		start := getPosition(entry.Reference)
		if start.number >= scan.target.FirstSealedRound || retries.byReference[entry.Reference] != entry {
			continue
		}
		retries.addKeys(entry, written[start])
		if isFullScan {
			for _, hash := range entry.keys {
				i.keys = append(i.keys, inheritedKey{position: start, hash: hash})
			}
		}
	}
	i.keys = slices.DeleteFunc(i.keys, func(key inheritedKey) bool {
		return slices.Contains(written[key.position], key.hash)
	})
}

func (i *inheritedKeys) getReservedBytes() (byteCount int) {
	for _, key := range i.keys {
		if key.packedRound == 0 {
			byteCount += inheritedKeyBytes
		}
	}
	return byteCount
}

// packKeys returns up to maxBytes of keys for round number.
func (i *inheritedKeys) packKeys(number round.Number, maxBytes int) (packed []*wire.InheritedKey) {
	for index, key := range i.keys {
		if key.packedRound == 0 && len(packed) < maxBytes/inheritedKeyBytes {
			i.keys[index].packedRound = number
			packed = append(packed, &wire.InheritedKey{Round: key.number, Offset: uint32(key.offset), Hash: key.hash[:]})
		}
	}
	return packed
}

// discardRounds undoes packKeys for the rounds from first to last.
func (i *inheritedKeys) discardRounds(first, last round.Number) {
	for index, key := range i.keys {
		if first <= key.packedRound && key.packedRound <= last {
			i.keys[index].packedRound = 0
		}
	}
}

// decideRounds removes the keys whose rounds count, and lets those of the other decided rounds be packed again.
func (i *inheritedKeys) decideRounds(committed *checkpoint.Checkpoint) {
	last := committed.Round.Number
	i.keys = slices.DeleteFunc(i.keys, func(key inheritedKey) bool {
		return key.packedRound > 0 && key.packedRound <= last && committed.CountsRound(key.packedRound)
	})
	i.discardRounds(0, last)
}
