package checkpoint

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxDurableRangeCount bounds the ranges of a Durability. A further one displaces the oldest.
const MaxDurableRangeCount = 32

// Durability is the section that lists the rounds with full durability: enough ordinary members
// had the data, the certificate and the proof for it to survive the loss of the publisher and
// all full-custody nodes. A publisher without its own records answers retries from it.
//
// Every other round counts as reduced, so whatever is unknown or displaced causes a warning.
// The section is the publisher's statement, as its replies are, and voters do not check it.
type Durability struct {
	// ranges is ascending. Between two of them lies a round that is not listed.
	ranges []durableRange
}

type durableRange struct{ first, last round.Number }

// IsFull reports whether the rounds from first to last are all listed. The first must have rows.
func (d Durability) IsFull(first, last round.Number) bool {
	return first <= last && slices.ContainsFunc(d.ranges, func(listed durableRange) bool { return listed.first <= first && last <= listed.last })
}

// AddRound returns d with round number, whose predecessor among the counted rounds is previous. A round without
// rows is never reduced. No submission starts in it, so it is listed only if that needs no further range.
func (d Durability) AddRound(previous, number round.Number, hasRows, isReduced bool) Durability {
	switch count := len(d.ranges); {
	case hasRows && isReduced:
	case count > 0 && d.ranges[count-1].last == previous:
		d.ranges = slices.Concat(d.ranges[:count-1], []durableRange{{d.ranges[count-1].first, number}})
	case hasRows:
		d.ranges = slices.Concat(d.ranges[max(0, count+1-MaxDurableRangeCount):], []durableRange{{number, number}})
	}
	return d
}

// Truncate returns d without the rounds after last.
func (d Durability) Truncate(last round.Number) (truncated Durability) {
	for _, listed := range d.ranges {
		if listed.first <= last {
			truncated.ranges = append(truncated.ranges, durableRange{listed.first, min(listed.last, last)})
		}
	}
	return truncated
}

func (d *Durability) marshal(builder *cryptobyte.Builder) {
	for _, listed := range d.ranges {
		builder.AddUint64(listed.first)
		builder.AddUint64(listed.last)
	}
}

func (d *Durability) unmarshal(input *cryptobyte.String) bool {
	for count := 0; !input.Empty(); count++ {
		var next durableRange
		if count == MaxDurableRangeCount || !input.ReadUint64(&next.first) || !input.ReadUint64(&next.last) ||
			next.first == 0 || next.first > next.last || count > 0 && next.first-1 <= d.ranges[count-1].last {
			return false
		}
		d.ranges = append(d.ranges, next)
	}
	return true
}
