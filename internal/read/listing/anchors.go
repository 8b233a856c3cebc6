package listing

import (
	"cmp"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// anchorSpacing is the distance between the round numbers of anchors.
const anchorSpacing = 128

// anchorSet holds the IDs of counted rounds that earlier walks have linked to a checkpoint. A list that
// seeks to a round then walks down from the next anchor, and not from the checkpoint. A nil set is
// empty and stays so. It is safe for concurrent use.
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
	if a == nil || id.Number%anchorSpacing != 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index, isFound := a.findIndex(id.Number); !isFound {
		a.ids = slices.Insert(a.ids, index, id)
	}
}

// listRange returns the anchors from first to last, in descending order. Both are 1 or more.
func (a *anchorSet) listRange(first, last round.Number) []round.ID {
	if a == nil || first > last {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	start, _ := a.findIndex(last)
	end, _ := a.findIndex(first - 1)
	return slices.Clone(a.ids[start:end])
}

func (a *anchorSet) dropBefore(floor round.Number) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	end, _ := a.findIndex(floor - 1)
	a.ids = a.ids[:end]
}
