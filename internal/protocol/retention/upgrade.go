package retention

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// storageTimesKey names the storageTimes of releases before the committed floor.
const storageTimesKey = "round-ages"

// storageTimes is what release 0.5.0 has measured by its monotonic clock. Earlier releases
// stored only wall times, which prove no age, and their uptimes read as 0.
type storageTimes struct {
	// Steps says that the node had stored round First by the step's Uptime.
	Steps []struct {
		First  round.Number
		Uptime time.Duration
	}
	// Uptime is the sum of the monotonic time of all runs.
	Uptime time.Duration
}

// importAges returns the ages that an earlier release has measured for the rounds of source.
// The other rounds stay for a whole window from the upgrade.
func importAges(source store.Store, window time.Duration) (ages ageTable) {
	oldest, _ := source.GetBounds()
	ages.addRound(oldest-1, len(ages))
	var times storageTimes
	if encoded, err := source.ReadState(storageTimesKey); err != nil || json.Unmarshal(encoded, &times) != nil {
		return ages
	}
	// The number of an unsettled round can be used again.
	isFinal := func(variant store.Variant) bool {
		return (variant.IsSettled() || !variant.HasTerm) && !variant.IsSuperseded
	}
	// A step does not date the rounds after First, which the node may have missed and stored much later.
	for _, step := range times.Steps {
		listed, _ := source.ListRounds(step.First, step.First) // A later step covers an unreadable round.
		if age := times.Uptime - step.Uptime; age > 0 && len(listed) > 0 && slices.ContainsFunc(listed[0].Variants, isFinal) {
			ages.addRound(step.First, int(min(age, 2*window)/getStepDuration(window)))
		}
	}
	return ages
}
