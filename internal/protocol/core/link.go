package core

import (
	"cmp"
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
)

const (
	// InitialLinkRate is assumed, in bits per second, until a direction is measured. See Config.GetInitialLinkRate.
	InitialLinkRate = 25_000_000
	// A publisher that needs more than that assumes the rate for one copy of a full round in 1/seedTimeDivisor of the interval.
	seedTimeDivisor = 4
	// SlowUplink is the rate below which handshakes and control messages alone can saturate an uplink.
	SlowUplink = 1_000_000
	// assumedAsymmetry times the uplink bounds an unknown downlink. It is that of ADSL.
	assumedAsymmetry = 16
	// measurementRatio bounds the usual error of a measurement.
	measurementRatio = 1.2
	pacingGain       = 1.04
)

// LinkRates are the bits per second of both directions of a link, packet headers included.
type LinkRates struct{ Uplink, Downlink int64 }

// CapacityChanged is a notice that an advertised rate of Context.Link changed.
type CapacityChanged struct{}

// ClientLoadChanged is a notice that replies to clients began or ceased to need most of
// the uplink. While IsHigh, the driver applies a lower limit to new client connections.
type ClientLoadChanged struct {
	EventMarker
	IsHigh bool
}

// ConnectionRefused reports a client's connection beyond a limit, for which ReceivedBytes have crossed the downlink.
type ConnectionRefused struct {
	EventMarker
	ReceivedBytes int
}

// ShapingChanged is a notice that the driver must pace all QUIC packets together, unless BitsPerSecond is 0.
type ShapingChanged struct {
	EventMarker
	BitsPerSecond int64
	// IsCongested is Link.IsUplinkCongested.
	IsCongested bool
}

// GetCongestedRate returns the argument of datagram.Endpoint.SetCongestedRate.
func (s ShapingChanged) GetCongestedRate() int64 {
	if !s.IsCongested {
		return 0
	}
	return s.BitsPerSecond
}

// LinkSampled carries what the transport's packets showed about the link.
type LinkSampled struct {
	EventMarker
	datagram.LinkSample
}

// Link is the node's one estimate of its link. Package link is its only writer.
// All rates are positive bits per second, and may change between any two events.
type Link struct {
	// Until ProbedUntil, backfill sends no request, because its reply would overflow the queue that a probe fills.
	ProbedUntil time.Duration `owner:"link"`

	caps, measured, provisional, advertised LinkRates
	initialRate                             int64
	refusedRate                             int64
	uplinkShare, downlinkShare              float64
	isAdvertisementKnown                    bool
	queuedRoundTrip                         time.Duration
	downlinkFullUntil                       time.Duration
	isMeasurementOverdue, isUplinkCongested bool
}

func newLink(config *Config) *Link {
	l := &Link{
		caps:        LinkRates{Uplink: config.UplinkBitsPerSecond, Downlink: config.DownlinkBitsPerSecond},
		initialRate: config.GetInitialLinkRate(), uplinkShare: 1, downlinkShare: 1,
	}
	l.UpdateAdvertisement()
	return l
}

// GetUplink returns the capacity for uploads.
func (l *Link) GetUplink() int64 {
	return cmp.Or(selectRate(l.measured.Uplink, l.caps.Uplink), l.provisional.Uplink, l.initialRate)
}

// GetPacingUplink returns the rate for the uploads of a new round. It is a little
// above the estimate, because a short queue in the router costs less than an idle link.
func (l *Link) GetPacingUplink() int64 {
	return scaleRate(l.GetUplink(), pacingGain, l.caps.Uplink)
}

// GetDownlink returns the rate to which downloads are paced.
func (l *Link) GetDownlink() int64 {
	assumed := min(l.initialRate, assumedAsymmetry*l.GetUplink())
	capacity := cmp.Or(selectRate(l.measured.Downlink, l.caps.Downlink), l.provisional.Downlink, assumed)
	return max(capacity/2, capacity-l.refusedRate)
}

// SetRefusedRate sets the rate at which the packets of refused connections arrive. It lowers GetDownlink, at most to half.
func (l *Link) SetRefusedRate(rate int64) { l.refusedRate = rate }

// GetAdvertisedUplink returns GetUplink with hysteresis, for the node's record.
func (l *Link) GetAdvertisedUplink() int64 { return l.advertised.Uplink }

// GetAdvertisedDownlink returns GetDownlink with hysteresis, for the node's record.
func (l *Link) GetAdvertisedDownlink() int64 { return l.advertised.Downlink }

// IsUplinkKnown reports whether GetUplink is measured or configured, and not a guess.
func (l *Link) IsUplinkKnown() bool { return l.measured.Uplink > 0 || l.caps.Uplink > 0 }

// IsDownlinkKnown reports whether GetDownlink is measured or configured, and not a guess.
func (l *Link) IsDownlinkKnown() bool { return l.measured.Downlink > 0 || l.caps.Downlink > 0 }

// IsAdvertisementKnown reports whether both advertised rates are measured or
// configured. CapacityChanged is raised when that becomes true.
func (l *Link) IsAdvertisementKnown() bool { return l.isAdvertisementKnown }

// GetMeasuredRates returns the measurements. A direction without one is 0.
func (l *Link) GetMeasuredRates() LinkRates { return l.measured }

// SetMeasuredRates replaces the measurements.
func (l *Link) SetMeasuredRates(measured LinkRates) { l.measured = measured }

// SetProvisionalRates sets the rates that replace the initial one during the first measurement. 0 replaces nothing.
func (l *Link) SetProvisionalRates(provisional LinkRates) { l.provisional = provisional }

// GetSpareUplink returns the rate for uploads that yield to the household's traffic.
func (l *Link) GetSpareUplink() int64 {
	return scaleRate(l.GetUplink(), l.uplinkShare, l.caps.Uplink)
}

// GetSpareDownlink returns the rate for downloads that yield to the household's traffic.
func (l *Link) GetSpareDownlink() int64 {
	if !l.IsDownlinkKnown() {
		if l.isMeasurementOverdue {
			return scaleRate(min(l.GetDownlink(), l.GetUplink()), l.downlinkShare, 0)
		}
		return scaleRate(l.GetDownlink()/25, l.downlinkShare, 0) // Backfill at a guessed rate would drown the probes that correct it.
	}
	return scaleRate(l.GetDownlink(), l.downlinkShare, l.caps.Downlink)
}

// MarkMeasurementOverdue stops GetSpareDownlink from reserving an unknown downlink for probes.
func (l *Link) MarkMeasurementOverdue() { l.isMeasurementOverdue = true }

// IsUplinkCongested reports whether this node is constrained, and its uplink has recently lost small packets.
func (l *Link) IsUplinkCongested() bool { return l.isUplinkCongested }

// SetUplinkCongested sets the result of IsUplinkCongested.
func (l *Link) SetUplinkCongested(isCongested bool) { l.isUplinkCongested = isCongested }

// GetQueuedRoundTrip returns the round trip to any peer while this node's router has a deep, full queue, or else 0.
func (l *Link) GetQueuedRoundTrip() time.Duration { return l.queuedRoundTrip }

// SetQueuedRoundTrip sets the result of GetQueuedRoundTrip.
func (l *Link) SetQueuedRoundTrip(roundTrip time.Duration) { l.queuedRoundTrip = roundTrip }

// MarkDownlinkFull makes Context.IsSlowDownlinkFull true until a time.
func (l *Link) MarkDownlinkFull(until time.Duration) { l.downlinkFullUntil = until }

// IsSlowDownlinkFull reports whether the packets of live chunks fill a slow downlink. Many chunks then
// share it and none may complete for seconds, and a further source would only delay them.
func (c *Context) IsSlowDownlinkFull() bool { return c.Now < c.Link.downlinkFullUntil }

// SetSpareShares sets the spare rates, as positive multiples of the capacities.
func (l *Link) SetSpareShares(uplink, downlink float64) {
	l.uplinkShare, l.downlinkShare = uplink, downlink
}

// UpdateAdvertisement advertises the current rates, and reports whether they differ from the previous ones.
func (l *Link) UpdateAdvertisement() bool {
	previous := l.advertised
	l.advertised = LinkRates{Uplink: l.GetUplink(), Downlink: l.GetDownlink()}
	l.isAdvertisementKnown = l.IsUplinkKnown() && l.IsDownlinkKnown()
	return l.advertised != previous
}

// selectRate prefers a cap to a measurement that is within its error of the cap.
func selectRate(measured, limit int64) int64 {
	if limit > 0 && (measured == 0 || measurementRatio*float64(measured) > float64(limit)) {
		return limit
	}
	return measured
}

func scaleRate(rate int64, factor float64, limit int64) int64 {
	return min(1+int64(factor*float64(rate)), cmp.Or(limit, math.MaxInt64))
}

// GetInitialLinkRate returns the rate that this node assumes until a direction is measured. Where InitialLinkRate
// cannot carry every column, the rounds also leave the members' links too little idle time for a publisher's probes.
// A standby would fall behind, and seed at that rate after a failover.
func (c *Config) GetInitialLinkRate() int64 {
	if !c.IsPublisher {
		return InitialLinkRate
	}
	meanRate := int64(8 * float64(round.ColumnCount*c.GetChunkBytes(c.MaxRows)) / c.Interval.Seconds())
	if meanRate < InitialLinkRate {
		return InitialLinkRate
	}
	return seedTimeDivisor * meanRate
}

// GetRequiredDownlink returns the rate that gets columnCount full columns within a quarter of the verdict's timeout.
func (c *Config) GetRequiredDownlink(columnCount int) int64 {
	return int64(4 * 8 * float64(columnCount*c.GetChunkBytes(c.MaxRows)) / c.GetVerdictTimeout().Seconds())
}
