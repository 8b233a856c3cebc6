package publishing

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// renewalAge bounds how much earlier than its last run the others of a batch expire.
	renewalAge = 5 * time.Minute
	// renewalBytes is what a renewal adds to a round. At most 1/renewalShareDivisor of a round is used for them.
	renewalBytes        = keyRunBytes + originBytes
	renewalShareDivisor = 4
)

// renewal is a run of an earlier round that a later one must repeat: because it would expire before
// the end of its batch's retry window, or because only this publisher's disk has it.
type renewal struct {
	locatedRun
	// expiresAt is when the run is no longer needed.
	expiresAt time.Duration
	// writtenIn is the last round of the current term that has repeated the run, or 0.
	writtenIn round.Number
}

// renewalQueue holds each renewal until a round that counts has it. The zero value is empty.
type renewalQueue struct {
	pending map[shortHash]*renewal
	// order may also hold renewals that have left pending.
	order []*renewal
}

func (q *renewalQueue) addRun(run locatedRun, expiresAt time.Duration) {
	if q.pending == nil {
		q.pending = map[shortHash]*renewal{}
	}
	if q.pending[run.id] == nil {
		q.pending[run.id] = &renewal{locatedRun: run, expiresAt: expiresAt}
		q.order = append(q.order, q.pending[run.id])
	}
}

func (q *renewalQueue) removeRun(id shortHash) { delete(q.pending, id) }

// getReservedBytes returns the room that renewals need in a round of capacityBytes.
func (q *renewalQueue) getReservedBytes(capacityBytes int) int {
	return min(len(q.pending)*renewalBytes, capacityBytes/renewalShareDivisor)
}

// takeRuns returns up to maxBytes of runs for round number. It leaves out those of the undecided rounds after committedRound.
func (q *renewalQueue) takeRuns(number, committedRound round.Number, maxBytes int, now time.Duration) (runs []locatedRun) {
	q.order = slices.DeleteFunc(q.order, func(listed *renewal) bool {
		if q.pending[listed.id] == listed && listed.expiresAt < now {
			delete(q.pending, listed.id)
		}
		return q.pending[listed.id] != listed
	})
	for _, next := range q.order {
		if (len(runs)+1)*renewalBytes > maxBytes {
			break
		}
		if next.writtenIn <= committedRound || next.writtenIn >= number {
			runs, next.writtenIn = append(runs, next.locatedRun), number
		}
	}
	return runs
}

// mayAwaitDurability reports whether the driver may refuse the acknowledgement of s, however long ago it was committed.
// Its submitter then retries, so each reply must start the retry window again.
func (s *submission) mayAwaitDurability() bool { return s.isDurabilityReduced && s.hasKey() }

// renewRuns requests the renewal of the counted runs of a batch that would expire too
// early, and reports whether there are any. The batch must not be acknowledged until there are none.
func (t *retryTable) renewRuns(batch *submission) (hasRenewals bool) {
	runs, expiresAt := batch.runs[:batch.countedRunCount], t.clock.now+keyLifetime
	if batch.isCounted() && !batch.mayAwaitDurability() {
		if len(runs) == 1 {
			return false
		}
		if last, isFound := t.findRun(runs[len(runs)-1].id, nil); isFound {
			expiresAt = last.holder.expiresAt
		}
	}
	for _, run := range runs {
		found, isFound := t.findRun(run.id, nil)
		if run.firstRound.Number >= t.source.GetFloorRound() && (!isFound || found.holder.expiresAt < expiresAt-renewalAge) {
			t.renewals.addRun(run, math.MaxInt64)
			hasRenewals = true
		}
	}
	return hasRenewals
}
