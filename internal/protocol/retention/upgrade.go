package retention

import (
	"encoding/json"
	"sort"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// storageTimesKey names the storageTimes of releases before the committed floor.
	storageTimesKey = "round-ages"
	// upgradePageRounds are listed at a time, up to upgradeWindowCount windows from the oldest round.
	upgradePageRounds, upgradeWindowCount = 4096, 4
)

// storageTimes says that the rounds from each First on were stored at StoredAt or later.
type storageTimes struct {
	Steps []struct {
		First    round.Number
		StoredAt time.Time
	}
}

// getTime returns the zero time for a round before the first step.
func (s storageTimes) getTime(number round.Number) (storedAt time.Time) {
	if index := sort.Search(len(s.Steps), func(index int) bool { return s.Steps[index].First > number }); index > 0 {
		return s.Steps[index-1].StoredAt
	}
	return storedAt
}

// datedRound is a stored round that is stepCount steps old by the wall times, if hasAge is set.
type datedRound struct {
	number    round.Number
	stepCount uint64
	hasAge    bool
}

// estimateAges returns the ages of the rounds that an earlier release has stored. Without them,
// those rounds would stay for another whole window. This is the only use of wall times as ages, and it has
// the safeguards of those releases: the age is the least that the release time, the storage time
// and the count of later stored rounds show, and no round is older than an earlier one.
func estimateAges(source store.Store, file *network.File, wall time.Time) (ages ageTable) {
	oldest, _ := source.GetBounds()
	ages.addRound(oldest-1, len(ages))
	newest := source.GetNewestHeader()
	if newest == nil {
		return ages
	}
	// Only the present clock shows the time since the newest round, so that time does not count.
	end := wall.Add(min(0, newest.ReleasedAt.Sub(wall)))
	var times storageTimes
	if encoded, err := source.ReadState(storageTimesKey); err == nil {
		_ = json.Unmarshal(encoded, &times) // The first store format has none either.
	}
	step, windowRounds := getStepDuration(file.GetRetention()), file.GetWindowRounds(newest.Number)
	last := min(newest.Number, oldest+upgradeWindowCount*file.GetMaxWindowRounds(newest.Number))
	var latest time.Time
	var dated []datedRound
	for first := oldest; first <= last; first += upgradePageRounds {
		page, _ := source.ListRounds(first, min(last, first+upgradePageRounds-1)) // A later round covers an unreadable one.
		for _, stored := range page {
			current := datedRound{number: stored.Number}
			for _, variant := range stored.Variants {
				// A time in the future says nothing, and must not keep all later rounds.
				for _, seenAt := range []time.Time{variant.ReleasedAt, times.getTime(stored.Number)} {
					if seenAt.After(latest) && !seenAt.After(wall.Add(step)) {
						latest = seenAt
					}
				}
				// The number of an unsettled round can be used again.
				if (variant.IsSettled() || !variant.HasTerm) && !variant.IsSuperseded && !variant.ReleasedAt.After(wall) {
					current.hasAge = true
				}
			}
			current.stepCount = uint64(max(0, end.Sub(latest)) / step)
			dated = append(dated, current)
		}
	}
	for index, current := range dated {
		if laterCount := uint64(len(dated) - 1 - index); current.hasAge {
			ages.addRound(current.number, int(min(current.stepCount, laterCount*stepsPerWindow/windowRounds)))
		}
	}
	return ages
}
