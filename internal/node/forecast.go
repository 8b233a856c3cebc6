package node

import "github.com/cobalt-relay/colonnade/internal/format/round"

const (
	// forecastRoundCount is the number of recent rounds that the disk forecast averages.
	forecastRoundCount = 256
	// minForecastRoundCount rounds must be known for a warning, so that a network's first submission causes none.
	minForecastRoundCount = 64
)

// roundSizes holds the row counts of recent rounds. The zero value is empty.
type roundSizes struct {
	newest  round.Number
	entries [forecastRoundCount]struct {
		number   round.Number
		rowCount int
	}
}

func (s *roundSizes) recordRound(number round.Number, rowCount int) {
	if entry := &s.entries[number%forecastRoundCount]; number >= entry.number {
		entry.number, entry.rowCount, s.newest = number, rowCount, max(s.newest, number)
	}
}

// getMeanRowCount leaves out the empty rounds that precede a new network's first data.
func (s *roundSizes) getMeanRowCount() (mean float64, roundCount int) {
	total, span := 0, min(s.newest, forecastRoundCount)
	for offset := range span {
		number := s.newest - span + 1 + offset
		if entry := s.entries[number%forecastRoundCount]; entry.number == number &&
			(total+entry.rowCount > 0 || s.newest > span) {
			total, roundCount = total+entry.rowCount, roundCount+1
		}
	}
	return float64(total) / float64(max(1, roundCount)), roundCount
}
