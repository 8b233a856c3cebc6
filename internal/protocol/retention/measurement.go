package retention

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// measurement is an ageTable in the form in which voters exchange it. Element i of ages is at least
// i-1 steps and phase old, except that the last one only has to be a window old.
//
// Ages pass between measurements of the same phase without a loss. Otherwise each transfer would
// lose half a step, and voters that restart daily would add that up.
type measurement struct {
	ages ageTable
	// phase is the time since the last step ended.
	phase, step time.Duration
}

// decodeMeasurement is the inverse of encode. ok is false if report is not a result of it.
func decodeMeasurement(report *wire.AgesReport, step time.Duration) (decoded measurement, ok bool) {
	decoded = measurement{phase: time.Duration(report.PhaseNanoseconds), step: step}
	copy(decoded.ages[:], report.Rounds)
	isOrdered := slices.IsSortedFunc(report.Rounds, func(a, b round.Number) int { return cmp.Compare(b, a) })
	return decoded, isOrdered && report.PhaseNanoseconds < uint64(step)
}

func (m *measurement) encode() *wire.AgesReport {
	rounds := slices.DeleteFunc(slices.Clone(m.ages[:]), func(number round.Number) bool { return number == 0 })
	return &wire.AgesReport{Rounds: rounds, PhaseNanoseconds: uint64(m.phase)}
}

func (m *measurement) advance(elapsed time.Duration) {
	m.ages.advance(int64((m.phase + elapsed) / m.step))
	m.phase = (m.phase + elapsed) % m.step
}

// setPhase lowers the ages by less than a step, so that they have phase.
func (m *measurement) setPhase(phase time.Duration) {
	if phase > m.phase {
		copy(m.ages[1:], m.ages[2:])
	}
	m.phase = phase
}

// sumAges returns the sum of the ages of all rounds, in steps. No round counts for more than a window.
func (m *measurement) sumAges() float64 {
	sum := float64(m.phase) / float64(m.step) * float64(m.ages.getRound(0)-m.ages.getRound(stepsPerWindow))
	for _, number := range m.ages[2:] {
		sum += float64(number)
	}
	return sum
}

// combineMeasurements returns ages that at least quorum of measurements imply. It modifies measurements.
func combineMeasurements(measurements []*measurement, quorum int) measurement {
	sums := make(map[*measurement]float64, len(measurements))
	for _, measured := range measurements {
		sums[measured] = measured.sumAges()
	}
	slices.SortStableFunc(measurements, func(a, b *measurement) int { return cmp.Compare(sums[b], sums[a]) })
	combined := measurement{phase: selectPhase(measurements[:quorum]), step: measurements[0].step}
	for _, measured := range measurements {
		measured.setPhase(combined.phase)
	}
	numbers := make([]round.Number, len(measurements))
	for index := range combined.ages {
		for position, measured := range measurements {
			numbers[position] = measured.ages[index]
		}
		combined.ages[index] = selectHighest(numbers, quorum)
	}
	return combined
}

// selectPhase returns the phase with which the greatest loss among measurements is least. It is the
// phase of one of them, so voters that take their ages from each other soon share one.
func selectPhase(measurements []*measurement) (selected time.Duration) {
	phases := make([]time.Duration, len(measurements))
	for index, measured := range measurements {
		phases[index] = measured.phase
	}
	slices.Sort(phases)
	previous, maxDistance := phases[len(phases)-1]-measurements[0].step, time.Duration(0)
	for _, phase := range phases {
		if phase-previous > maxDistance {
			selected, maxDistance = phase, phase-previous
		}
		previous = phase
	}
	return selected
}

// selectHighest sorts numbers, and returns the highest one that count of them reach.
func selectHighest(numbers []round.Number, count int) round.Number {
	slices.Sort(numbers)
	return numbers[len(numbers)-count]
}
