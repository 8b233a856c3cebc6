package budget

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

const (
	day = 24 * time.Hour
	// maxEntryCount holds a month, and the entries of a wrong clock.
	maxEntryCount = 100
	// maxEntryBytes keeps the sum of all entries within an int64.
	maxEntryBytes = 1 << 54
)

// month is a billing month. It includes start, but not end.
type month struct{ start, end time.Time }

// findMonth returns the billing month of now. A calendar month without resetDay resets on its last day.
func findMonth(now time.Time, resetDay int) month {
	year, current, _ := now.UTC().Date()
	getStart := func(offset time.Month) time.Time {
		lastDay := time.Date(year, current+offset+1, 0, 0, 0, 0, 0, time.UTC).Day()
		return time.Date(year, current+offset, min(max(1, resetDay), lastDay), 0, 0, 0, 0, time.UTC)
	}
	if now.Before(getStart(0)) {
		return month{getStart(-1), getStart(0)}
	}
	return month{getStart(0), getStart(1)}
}

func (m month) contains(t time.Time) bool { return !t.Before(m.start) && t.Before(m.end) }

// entry is the traffic of the day in UTC that begins at the Unix time Day.
type entry struct {
	Day           int64 `json:"day"`
	ReceivedBytes int64 `json:"received_bytes"`
	SentBytes     int64 `json:"sent_bytes"`
}

// ledger is the state that survives a restart. No total is ever reset, so a clock
// that passes a month's end and is then corrected erases nothing.
type ledger struct {
	// Entries are in the order in which the clock first showed their days.
	Entries []entry `json:"days"`
	// Rate covers all of the node's running time, and LimitedRate the time without optional work.
	Rate        meanRate `json:"rate"`
	LimitedRate meanRate `json:"limited_rate"`
}

func decodeLedger(encoded []byte) (l ledger, err error) {
	if err := json.Unmarshal(encoded, &l); err != nil {
		return ledger{}, err
	}
	values := []float64{l.Rate.ReceivedBytes, l.Rate.SentBytes, l.Rate.Seconds, l.LimitedRate.ReceivedBytes, l.LimitedRate.SentBytes, l.LimitedRate.Seconds}
	for _, e := range l.Entries {
		values = append(values, float64(e.ReceivedBytes), float64(e.SentBytes))
	}
	if len(l.Entries) > maxEntryCount || slices.Min(values) < 0 || slices.Max(values) > maxEntryBytes {
		return ledger{}, fmt.Errorf("expected at most %d days, and counts of 0 to %d", maxEntryCount, int64(maxEntryBytes))
	}
	return l, nil
}

func (l *ledger) addTraffic(now time.Time, receivedBytes, sentBytes int64) {
	today := now.Truncate(day).Unix()
	index := slices.IndexFunc(l.Entries, func(e entry) bool { return e.Day == today })
	if index < 0 {
		l.Entries = append(l.Entries[max(0, len(l.Entries)+1-maxEntryCount):], entry{Day: today})
		index = len(l.Entries) - 1
	}
	l.Entries[index].ReceivedBytes += receivedBytes
	l.Entries[index].SentBytes += sentBytes
}

// sumMonth returns the traffic of current. An entry that follows one of that month, and is
// neither in it nor in the previous one, has the date of a wrong clock and counts too.
func (l *ledger) sumMonth(current, previous month) (receivedBytes, sentBytes int64) {
	isCounted := false
	for _, e := range l.Entries {
		date := time.Unix(e.Day, 0)
		if isCounted = current.contains(date) || isCounted && !previous.contains(date); isCounted {
			receivedBytes, sentBytes = receivedBytes+e.ReceivedBytes, sentBytes+e.SentBytes
		}
	}
	return receivedBytes, sentBytes
}
