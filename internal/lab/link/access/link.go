package access

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"
)

const never = time.Duration(math.MaxInt64)

// Outcome is what happened to a packet.
type Outcome uint8

// The outcomes.
const (
	Delivered Outcome = iota
	// Dropped means that the queue was full.
	Dropped
	// Lost means random or burst loss. The packet still used the link.
	Lost
)

// Link is the state of a link. It is not safe for concurrent use.
type Link struct{ Uplink, Downlink Direction }

// NewLink returns an idle link. It keeps profile, whose changes apply to later
// packets. random decides loss and jitter.
func NewLink(profile *Profile, random *rand.Rand) Link {
	direction := Direction{profile: profile, random: random, nextPingAt: never}
	link := Link{Uplink: direction, Downlink: direction}
	link.Uplink.isUplink = true
	return link
}

// Start begins the profile's schedule, whose time 0 is origin. Both arguments
// are on the caller's clock. Changes that were due before now take effect at now.
func (l *Link) Start(origin, now time.Duration) {
	for _, d := range []*Direction{&l.Uplink, &l.Downlink} {
		d.origin, d.startedAt, d.changes = origin, now, d.profile.Schedule.Changes
		d.schedulePing(max(origin, now))
	}
}

// Direction is one direction of a Link.
type Direction struct {
	profile  *Profile
	random   *rand.Rand
	isUplink bool

	origin, startedAt time.Duration
	// changes is the part of the schedule that has not been applied.
	changes              []Change
	burstLossProbability float64
	// shared carries the node's packets and the cross traffic. baseline carries the
	// cross traffic alone, so that pings can tell which delay the node causes.
	shared, baseline queue

	nextPingAt time.Duration
	pings      []pingDelay
	// lastEnterAt and lastExitAt keep the node's packets in order.
	lastEnterAt, lastExitAt time.Duration
}

// GetBitsPerSecond returns the rate at the time of the latest packet.
func (d *Direction) GetBitsPerSecond() int64 {
	if d.isUplink {
		return cmp.Or(d.shared.BitsPerSecond, d.profile.UplinkBitsPerSecond)
	}
	return cmp.Or(d.shared.BitsPerSecond, d.profile.DownlinkBitsPerSecond)
}

// AdmitPacket returns when a UDP packet that enters at enterAt leaves the link,
// if the outcome is Delivered.
func (d *Direction) AdmitPacket(enterAt time.Duration, payloadBytes int) (time.Duration, Outcome) {
	d.lastEnterAt = max(d.lastEnterAt, enterAt)
	d.advanceTo(d.lastEnterAt)
	if !d.shared.addPacket(d.lastEnterAt, GetTransmissionTime(payloadBytes+OverheadBytes, d.GetBitsPerSecond()), d.profile.QueueDelay) {
		return 0, Dropped
	}
	lossProbability := max(d.profile.LossProbability, d.burstLossProbability)
	if lossProbability > 0 && d.random.Float64() < lossProbability {
		return 0, Lost
	}
	exitAt := d.shared.freeAt
	if d.profile.Jitter > 0 {
		exitAt += time.Duration(d.random.Int64N(int64(d.profile.Jitter)))
	}
	d.lastExitAt = max(d.lastExitAt, exitAt)
	if reordering := d.profile.Reordering; reordering.MaxDelay > 0 && d.random.Float64() < reordering.Probability {
		return d.lastExitAt + time.Duration(d.random.Int64N(int64(reordering.MaxDelay))), Delivered
	}
	return d.lastExitAt, Delivered
}

// advanceTo replays the changes, cross traffic and pings that are due by now.
func (d *Direction) advanceTo(now time.Duration) {
	for {
		changeAt := never
		if len(d.changes) > 0 {
			changeAt = max(d.startedAt, d.origin+d.changes[0].At)
		}
		next := min(now, changeAt, d.nextPingAt)
		d.shared.addCrossTraffic(next, d.profile.QueueDelay)
		d.baseline.addCrossTraffic(next, d.profile.QueueDelay)
		switch next {
		case changeAt:
			d.applyNextChange(next)
		case d.nextPingAt:
			d.recordPing(next)
		default:
			return
		}
	}
}

func (d *Direction) applyNextChange(now time.Duration) {
	change := d.changes[0]
	d.changes, d.burstLossProbability = d.changes[1:], change.BurstLossProbability
	load := change.Downlink
	if d.isUplink {
		load = change.Uplink
	}
	d.shared.setLoad(now, load)
	d.baseline.setLoad(now, load)
}
