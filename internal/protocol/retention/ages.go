package retention

import (
	"cmp"
	"encoding/json"
	"slices"
	"sort"
	"time"

	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	agesKey = "round-ages"
	// stepsPerWindow is the resolution of storage times. It bounds their count and
	// the writes, and keeps a round for at most 1/stepsPerWindow of a window longer.
	stepsPerWindow = 256
	// maxAgeEntries bounds each list of ages.
	maxAgeEntries = 4 * stepsPerWindow
)

// ages records when rounds were stored, where their release times, which the
// publisher chooses, must not decide alone. It is a value, stored as JSON.
type ages struct {
	// Steps ascend in both fields.
	Steps []ageStep
	// Postdated holds the rounds whose release time was in the future when they were
	// stored. Their release times are ignored while they are in the future, so that they cannot stop pruning.
	Postdated []roundRange
}

// ageStep says that the age of the rounds from First on runs from StoredAt or later.
type ageStep struct {
	First    round.Number
	StoredAt time.Time
}

type roundRange struct{ First, Last round.Number }

func (a ages) getStoredAt(number round.Number) (storedAt time.Time) {
	if index := sort.Search(len(a.Steps), func(index int) bool { return a.Steps[index].First > number }); index > 0 {
		return a.Steps[index-1].StoredAt
	}
	return storedAt
}

func (a ages) isPostdated(number round.Number) bool {
	return slices.ContainsFunc(a.Postdated, func(r roundRange) bool { return r.First <= number && number <= r.Last })
}

// addStep returns ages in which round number was stored at storedAt, which must be
// after getStoredAt(number).
func (a ages) addStep(number round.Number, storedAt time.Time) ages {
	steps := slices.DeleteFunc(slices.Clone(a.Steps), func(step ageStep) bool { return step.First >= number && !step.StoredAt.After(storedAt) })
	index := sort.Search(len(steps), func(index int) bool { return steps[index].First > number })
	a.Steps = slices.Insert(steps, index, ageStep{First: number, StoredAt: storedAt})
	if len(a.Steps) > maxAgeEntries {
		a.Steps[1].First = a.Steps[0].First
		a.Steps = a.Steps[1:]
	}
	return a
}

// addPostdated returns ages in which round number is postdated. When the list is
// full it forgets the highest range, which pruning reaches last.
func (a ages) addPostdated(number round.Number) ages {
	ranges := append(slices.Clone(a.Postdated), roundRange{number, number})
	slices.SortFunc(ranges, func(a, b roundRange) int { return cmp.Compare(a.First, b.First) })
	a.Postdated = nil
	for _, next := range ranges {
		if last := len(a.Postdated) - 1; last >= 0 && next.First-1 <= a.Postdated[last].Last {
			a.Postdated[last].Last = max(a.Postdated[last].Last, next.Last)
		} else if len(a.Postdated) < maxAgeEntries {
			a.Postdated = append(a.Postdated, next)
		}
	}
	return a
}

// dropBefore returns ages without the entries that only concern rounds below oldest. It also drops a step after
// storageLimit that pruning has passed, which would stop pruning for a window once the clock reaches it.
func (a ages) dropBefore(oldest round.Number, storageLimit time.Time) ages {
	for len(a.Steps) > 1 && a.Steps[1].First <= oldest {
		a.Steps = a.Steps[1:]
	}
	if len(a.Steps) > 0 && a.Steps[0].First < oldest && a.Steps[0].StoredAt.After(storageLimit) {
		a.Steps = a.Steps[1:]
	}
	for len(a.Postdated) > 0 && a.Postdated[0].Last < oldest {
		a.Postdated = a.Postdated[1:]
	}
	return a
}

// merge returns ages with the entries of both.
func (a ages) merge(other ages) ages {
	for _, step := range other.Steps {
		if step.StoredAt.After(a.getStoredAt(step.First)) {
			a = a.addStep(step.First, step.StoredAt)
		}
	}
	a.Postdated = slices.Concat(a.Postdated, other.Postdated)
	return a
}

func (a ages) encodeJSON() ([]byte, error) { return json.Marshal(a) }

// readAges returns no ages if the store has none, as in format version 1. Release times then decide.
func readAges(source store.Store) (stored ages, err error) {
	encoded, err := source.ReadState(agesKey)
	if store.IsMissingOrDamaged(err) {
		return stored, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	return stored, err
}
