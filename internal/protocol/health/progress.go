package health

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// maxArrivalCount bounds Progress. Only the oldest arrivals determine a Lag.
const maxArrivalCount = 1024

// Lag describes the oldest round that is newer than every accepted one. It is
// zero if the newest known round is accepted.
type Lag struct {
	Round round.Number
	// Duration and ReceivedBytes count from the arrival of the round's header.
	Duration      time.Duration
	ReceivedBytes int64
}

type arrival struct {
	number        round.Number
	uptime        time.Duration
	receivedBytes int64
}

// Progress compares the rounds that a node knows with those that it has
// accepted. The zero value knows no round. In its methods, receivedBytes is the
// total of column data that the node has received at uptime.
type Progress struct {
	acceptedRound round.Number
	// arrivals are above acceptedRound, in ascending order.
	arrivals []arrival
}

// RecordHeader records a verified header. It ignores one that is not the newest.
func (p *Progress) RecordHeader(number round.Number, uptime time.Duration, receivedBytes int64) {
	newest := p.acceptedRound
	if len(p.arrivals) > 0 {
		newest = p.arrivals[len(p.arrivals)-1].number
	}
	if number > newest && len(p.arrivals) < maxArrivalCount {
		p.arrivals = append(p.arrivals, arrival{number, uptime, receivedBytes})
	}
}

// RecordAcceptance records an accepted round. Older rounds no longer count as
// lag, because the publisher may have withheld them.
func (p *Progress) RecordAcceptance(number round.Number) {
	p.acceptedRound = max(p.acceptedRound, number)
	p.arrivals = slices.DeleteFunc(p.arrivals, func(a arrival) bool { return a.number <= number })
}

// RewindTo forgets the rounds from number on, whose numbers a new term reuses.
func (p *Progress) RewindTo(number round.Number) {
	p.acceptedRound = min(p.acceptedRound, number-1)
	p.arrivals = slices.DeleteFunc(p.arrivals, func(a arrival) bool { return a.number >= number })
}

// GetLag returns the lag at uptime.
func (p *Progress) GetLag(uptime time.Duration, receivedBytes int64) Lag {
	if len(p.arrivals) == 0 {
		return Lag{}
	}
	oldest := p.arrivals[0]
	return Lag{Round: oldest.number, Duration: uptime - oldest.uptime, ReceivedBytes: receivedBytes - oldest.receivedBytes}
}
