package runner

import (
	"math/rand/v2"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

func (r *run) addRelease(release history.Release) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releases[release.Round] = append(r.releases[release.Round], release)
}

// setReleaseAges lets a restarted publisher reveal a withheld round at the time that the history states.
func (r *run) setReleaseAges(restrictions []behavior.Restriction) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, restriction := range restrictions {
		if releases := r.releases[restriction.Number]; len(releases) > 0 {
			restrictions[index].ReleaseAge = history.Now().Sub(releases[len(releases)-1].At)
		}
	}
}

func (r *run) addAcknowledgement(reference round.Reference) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.acknowledged[reference.Round] = append(r.acknowledged[reference.Round], reference)
}

// selectRound names a random header of a round that this host knows to have
// several, and no header of another.
func (r *run) selectRound(number round.Number, random *rand.Rand) round.ID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if releases := r.releases[number]; len(releases) > 1 {
		return releases[random.IntN(len(releases))].GetID()
	}
	return round.ID{Number: number}
}

// getReadableRounds returns the oldest round that is safely inside the retention
// window, and the number of rounds from it on whose planned release has passed.
func (r *run) getReadableRounds() (oldest round.Number, count int) {
	dueCount := (history.Now().Sub(r.origin) + r.plan.Interval) / r.plan.Interval
	newest := r.plan.PreloadedRounds + uint64(min(max(0, int(dueCount)), len(r.plan.Rounds)))
	count = int(min(newest, max(1, r.plan.RetentionRounds-1)))
	return newest - uint64(count) + 1, count
}
