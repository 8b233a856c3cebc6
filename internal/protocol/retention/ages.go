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
	// Steps ascend in all fields.
	Steps []ageStep
	// Postdated holds the rounds whose release time was in the future when they were
	// stored. Their release times are ignored while they are in the future, so that they cannot stop pruning.
	Postdated []roundRange
	// Covered holds rounds whose steps were raised after their storage, so that they need no further step.
	Covered roundRange
	// Uptime is the monotonic time of all runs up to the last write. It never advances faster than real time.
	Uptime time.Duration
}

// ageStep says that the age of the rounds from First on runs from StoredAt and Uptime, or later.
type ageStep struct {
	First    round.Number
	StoredAt time.Time
	Uptime   time.Duration
}

// includesTimes reports whether neither time of other is later than that of s.
func (s ageStep) includesTimes(other ageStep) bool {
	return !other.StoredAt.After(s.StoredAt) && other.Uptime <= s.Uptime
}

// raiseTimes returns s with the later of each time of s and other.
func (s ageStep) raiseTimes(other ageStep) ageStep {
	if other.StoredAt.After(s.StoredAt) {
		s.StoredAt = other.StoredAt
	}
	s.Uptime = max(s.Uptime, other.Uptime)
	return s
}

type roundRange struct{ First, Last round.Number }

func (r roundRange) containsRound(number round.Number) bool {
	return r.First <= number && number <= r.Last
}

// getStep returns the step that covers round number, or the zero value.
func (a ages) getStep(number round.Number) ageStep {
	if index := sort.Search(len(a.Steps), func(index int) bool { return a.Steps[index].First > number }); index > 0 {
		return a.Steps[index-1]
	}
	return ageStep{}
}

// isPostdated returns false for a round without a step, so that the caller records one.
func (a ages) isPostdated(number round.Number) bool {
	return !a.getStep(number).StoredAt.IsZero() &&
		slices.ContainsFunc(a.Postdated, func(r roundRange) bool { return r.containsRound(number) })
}

// addStep returns ages in which the rounds from added.First on have at least the times of added.
// It lowers no time, because one that seems to be in the future may be the only correct one.
func (a ages) addStep(added ageStep) ages {
	added = added.raiseTimes(a.getStep(added.First))
	index := sort.Search(len(a.Steps), func(index int) bool { return a.Steps[index].First >= added.First })
	steps := slices.Clone(a.Steps[:index])
	for _, step := range slices.Concat([]ageStep{added}, a.Steps[index:]) {
		if len(steps) == 0 || !steps[len(steps)-1].includesTimes(step) {
			steps = append(steps, step.raiseTimes(added))
		}
	}
	a.Steps = steps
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

// dropBefore returns ages without the entries that only concern rounds below oldest.
func (a ages) dropBefore(oldest round.Number) ages {
	for len(a.Steps) > 1 && a.Steps[1].First <= oldest {
		a.Steps = a.Steps[1:]
	}
	for len(a.Postdated) > 0 && a.Postdated[0].Last < oldest {
		a.Postdated = a.Postdated[1:]
	}
	return a
}

// merge returns ages with the entries of both. The uptimes of other count from a.Uptime.
func (a ages) merge(other ages) ages {
	for _, step := range other.Steps {
		step.Uptime += a.Uptime
		a = a.addStep(step)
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
