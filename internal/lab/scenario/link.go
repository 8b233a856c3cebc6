package scenario

import (
	"cmp"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const defaultQueue = 100 * time.Millisecond

// The kinds and directions of cross traffic.
const (
	crossBurst    = "burst"
	crossTCP      = "tcp"
	directionUp   = "up"
	directionDown = "down"
)

// LinkProfile describes an access link before scaling.
type LinkProfile struct {
	UplinkMbit   float64 `toml:"uplink_mbit"`
	DownlinkMbit float64 `toml:"downlink_mbit"`
	// Queue is the depth of the drop-tail queue; 0 means 100 ms.
	Queue  Duration `toml:"queue"`
	Jitter Duration `toml:"jitter"`
	Loss   float64  `toml:"loss"`

	Reordering    Reordering     `toml:"reordering"`
	NAT           NATShares      `toml:"nat"`
	BurstLoss     *BurstLoss     `toml:"burst_loss"`
	RateVariation *RateVariation `toml:"rate_variation"`
	RateChanges   []RateChange   `toml:"rate_change"`
	CrossTraffic  []CrossTraffic `toml:"cross_traffic"`
}

// Reordering holds Share of the packets back for a random time of up to Delay.
type Reordering struct {
	Share float64  `toml:"share"`
	Delay Duration `toml:"delay"`
}

// NATShares are the probabilities that a node on a link is behind each kind of NAT.
type NATShares struct {
	PortPreserving float64 `toml:"port_preserving"`
	Symmetric      float64 `toml:"symmetric"`
}

// Recurrence is an on-off process with exponentially distributed times.
type Recurrence struct {
	// Every is the mean time between two starts, and Duration the mean time
	// for which it stays on. If they are equal, it is always on.
	Every    Duration `toml:"every"`
	Duration Duration `toml:"duration"`
}

// BurstLoss raises the loss probability of both directions to Loss while it is on.
type BurstLoss struct {
	Recurrence
	Loss float64 `toml:"loss"`
}

// RateVariation multiplies both rates by a factor that is uniform in
// [MinFactor, 1], and is drawn again after a mean time of Every.
type RateVariation struct {
	Every     Duration `toml:"every"`
	MinFactor float64  `toml:"min_factor"`
}

// RateChange replaces the rates at a time. A rate of 0 stays as it was.
type RateChange struct {
	Round        int      `toml:"round"`
	Offset       Duration `toml:"offset"`
	UplinkMbit   float64  `toml:"uplink_mbit"`
	DownlinkMbit float64  `toml:"downlink_mbit"`
}

// CrossTraffic is traffic of the household in one direction.
type CrossTraffic struct {
	Recurrence
	Kind      string `toml:"kind"`
	Direction string `toml:"direction"`
	// Mbit is the rate of a burst.
	Mbit float64 `toml:"mbit"`
}

// Link is an access link after scaling.
type Link struct {
	// Name is the key of its LinkProfile.
	Name string
	access.Profile
}

// GetRateCaps returns the rates in the configuration of a node on link. 0 means no cap.
func (p *Plan) GetRateCaps(link Link) core.LinkRates {
	if !p.AreRatesConfigured {
		return core.LinkRates{}
	}
	return core.LinkRates{Uplink: link.UplinkBitsPerSecond, Downlink: link.DownlinkBitsPerSecond}
}

// scaleRate divides a rate by the same factor as the rows, which is not
// f.Scale when that does not divide the row count.
func (f *File) scaleRate(mbit float64) int64 {
	return int64(mbit * (1e6 * float64(f.RowCount/f.Scale) / float64(f.RowCount)))
}

// scaleLink returns a link without the parts that resolveLinks draws for each node.
func (f *File) scaleLink(name string) Link {
	name = cmp.Or(name, linkHome)
	profile := f.Links[name]
	return Link{Name: name, Profile: access.Profile{
		UplinkBitsPerSecond: f.scaleRate(profile.UplinkMbit), DownlinkBitsPerSecond: f.scaleRate(profile.DownlinkMbit),
		QueueDelay: cmp.Or(profile.Queue.Duration, defaultQueue), Jitter: profile.Jitter.Duration, LossProbability: profile.Loss,
		Reordering: access.Reordering{Probability: profile.Reordering.Share, MaxDelay: profile.Reordering.Delay.Duration},
	}}
}

func (v validator) checkRate(key string, mbit float64) { checkRange(v, key, mbit, 0.1, 100_000) }

func (v validator) checkLink(link LinkProfile) {
	v.checkRate("uplink_mbit", link.UplinkMbit)
	v.checkRate("downlink_mbit", link.DownlinkMbit)
	checkRange(v, "queue", link.Queue.Duration, 0, 10*time.Second)
	checkRange(v, "jitter", link.Jitter.Duration, 0, 10*time.Second)
	checkRange(v, "loss", link.Loss, 0, 1)
	checkRange(v, "reordering.share", link.Reordering.Share, 0, 1)
	checkRange(v, "reordering.delay", link.Reordering.Delay.Duration, 0, 10*time.Second)
	checkRange(v, "nat.port_preserving", link.NAT.PortPreserving, 0, 1)
	checkRange(v, "nat.symmetric", link.NAT.Symmetric, 0, 1)
	natShare := link.NAT.PortPreserving + link.NAT.Symmetric
	v.require(natShare <= 1+1e-9, "nat", "has shares that sum to %v, expected at most 1", natShare)
	if link.BurstLoss != nil {
		table := v.enterTable("%sburst_loss", v.prefix)
		table.checkRecurrence(link.BurstLoss.Recurrence)
		checkRange(table, "loss", link.BurstLoss.Loss, 0.001, 1)
	}
	if link.RateVariation != nil {
		checkRange(v, "rate_variation.every", link.RateVariation.Every.Duration, 100*time.Millisecond, maxDuration)
		checkRange(v, "rate_variation.min_factor", link.RateVariation.MinFactor, 0.01, 1)
	}
	for index, change := range link.RateChanges {
		v.enterTable("%srate_change[%d]", v.prefix, index).checkRateChange(change)
	}
	for index, traffic := range link.CrossTraffic {
		v.enterTable("%scross_traffic[%d]", v.prefix, index).checkCrossTraffic(traffic)
	}
}

func (v validator) checkRecurrence(recurrence Recurrence) {
	checkRange(v, "duration", recurrence.Duration.Duration, time.Millisecond, maxDuration)
	checkRange(v, "every", recurrence.Every.Duration, recurrence.Duration.Duration, maxDuration)
}

func (v validator) checkRateChange(change RateChange) {
	v.checkTime(change.Round, change.Offset)
	v.require(change.UplinkMbit != 0 || change.DownlinkMbit != 0, "uplink_mbit", "or downlink_mbit is required")
	v.checkRate("uplink_mbit", cmp.Or(change.UplinkMbit, 1))
	v.checkRate("downlink_mbit", cmp.Or(change.DownlinkMbit, 1))
}

func (v validator) checkCrossTraffic(traffic CrossTraffic) {
	checkChoice(v, "kind", traffic.Kind, crossBurst, crossTCP)
	checkChoice(v, "direction", traffic.Direction, directionUp, directionDown)
	if traffic.Recurrence != (Recurrence{}) {
		v.checkRecurrence(traffic.Recurrence)
	}
	if traffic.Kind == crossBurst {
		v.checkRate("mbit", traffic.Mbit)
	} else {
		v.require(traffic.Mbit == 0, "mbit", "is allowed only for kind %q", crossBurst)
	}
}
