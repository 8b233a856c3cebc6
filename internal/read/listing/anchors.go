package listing

import (
	"cmp"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// anchorSpacing is the distance between the round numbers of anchors.
const anchorSpacing = 128

// anchorSet holds the IDs of counted rounds that earlier walks have linked to a checkpoint. A list that
// seeks to a round then walks down from the next anchor, and not from the checkpoint.
// It is safe for concurrent use.
type anchorSet struct {
	mutex sync.Mutex
	// ids is descending.
	ids []round.ID
}

// findIndex returns the index of the first anchor at or below number.
func (a *anchorSet) findIndex(number round.Number) (index int, isFound bool) {
	return slices.BinarySearchFunc(a.ids, number, func(id round.ID, number round.Number) int { return cmp.Compare(number, id.Number) })
}

// addRound keeps id if its number is that of an anchor.
func (a *anchorSet) addRound(id round.ID) {
	if id.Number%anchorSpacing != 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index, isFound := a.findIndex(id.Number); !isFound {
		a.ids = slices.Insert(a.ids, index, id)
	}
}

// findLowest returns the lowest anchor from round first on if it is below fallback, and otherwise fallback.
func (a *anchorSet) findLowest(first round.Number, fallback round.ID) round.ID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if end, _ := a.findIndex(first - 1); end > 0 && a.ids[end-1].Number < fallback.Number {
		return a.ids[end-1]
	}
	return fallback
}

// update returns the set for newer, given that a is that of known. Both may be nil.
func (a *anchorSet) update(known, newer *checkpoint.Checkpoint) *anchorSet {
	if mayDiscardRounds(known, newer) {
		return &anchorSet{}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	end, _ := a.findIndex(newer.GetFloor() - 1)
	a.ids = a.ids[:end]
	return a
}
