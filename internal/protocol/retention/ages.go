package retention

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// stepsPerWindow is the resolution of ages.
	stepsPerWindow = 256
	stepsPerMark   = stepsPerWindow / checkpoint.MarkCount
)

// getStepDuration rounds up, so that stepsPerWindow steps are never shorter than window.
func getStepDuration(window time.Duration) time.Duration {
	return max(1, (window+stepsPerWindow-1)/stepsPerWindow)
}

// ageTable holds lower bounds on the time since rounds were decided. Element i is the highest round
// that is over i-1 steps old, or 0. An entry can be made just before a step ends, hence the extra one.
type ageTable [stepsPerWindow + 2]round.Number

// addRound records that the rounds up to number are at least stepCount steps old now.
func (t *ageTable) addRound(number round.Number, stepCount int) {
	for index := range min(stepCount+1, len(t)) {
		t[index] = max(t[index], number)
	}
}

// addMarks records bounds that are true now.
func (t *ageTable) addMarks(marks checkpoint.Marks) {
	for index, number := range marks {
		t.addRound(number, (index+1)*stepsPerMark)
	}
}

// advance records that stepCount steps have ended.
func (t *ageTable) advance(stepCount int64) {
	offset := int(min(stepCount, int64(len(t))))
	copy(t[offset:], t[:])
	for index := range offset {
		t[index] = t[0]
	}
}

// getRound returns the highest round that is at least stepCount steps old, or 0.
func (t *ageTable) getRound(stepCount int) round.Number { return t[stepCount+1] }

// getNewestRound returns the highest round that has a bound, or 0.
func (t *ageTable) getNewestRound() round.Number { return t[0] }

func (t *ageTable) getMarks() (marks checkpoint.Marks) {
	for index := range marks {
		marks[index] = t.getRound((index + 1) * stepsPerMark)
	}
	return marks
}

// lagsBehind reports whether marks show some round to be more than stepCount steps older than t does.
func (t *ageTable) lagsBehind(marks checkpoint.Marks, stepCount int) bool {
	for index, number := range marks {
		if age := (index+1)*stepsPerMark - stepCount; age > 0 && number > t.getRound(age) {
			return true
		}
	}
	return false
}

// truncate deletes the bounds on the rounds after last, whose numbers will be used again.
func (t *ageTable) truncate(last round.Number) {
	for index := range t {
		t[index] = min(t[index], last)
	}
}
