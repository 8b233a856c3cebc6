package discovery

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

const (
	// A rate within typicalRatio of the typical one gives a member the same roles.
	typicalRatio = 1.5
	// rateSampleTimeout bounds the wait for the rates of the members that define the typical ones.
	rateSampleTimeout = 2 * time.Minute
)

// setRates fills in the rates of the record that follows previous, which may be nil. Every
// node downloads and verifies each record, so rates are stated only if they change a plan.
func (a *advertiser) setRates(record, previous *membership.Record) {
	link := a.context.Link
	record.UplinkBitsPerSecond, record.DownlinkBitsPerSecond = link.GetAdvertisedUplink(), link.GetAdvertisedDownlink()
	isUnmeasured := !a.hasLinkEstimate && a.context.Config.UplinkBitsPerSecond == 0
	if previous == nil {
		record.HasTypicalRates = isUnmeasured
		return
	}
	record.HasTypicalRates = previous.HasTypicalRates && (isUnmeasured || a.canOmitRates(record))
	// No typical rates replace those of a publisher, so it states the ones that it assumes.
	statesInitialRates := record.HasTypicalRates && a.context.Config.IsPublisher
	if (isUnmeasured || record.HasTypicalRates) && !statesInitialRates {
		record.UplinkBitsPerSecond = previous.UplinkBitsPerSecond
		record.DownlinkBitsPerSecond = previous.DownlinkBitsPerSecond
	}
}

func (a *advertiser) canOmitRates(record *membership.Record) bool {
	if record.IsFullCustody() || a.registry.IsInRateSample(record.NodeID) {
		return false
	}
	typical := a.context.Directory.GetMemberRates()
	if !typical.IsRepresentative || typical.Uplink == 0 {
		return a.context.Now < rateSampleTimeout
	}
	return isNearRate(record.UplinkBitsPerSecond, typical.Uplink) &&
		isNearRate(record.DownlinkBitsPerSecond, typical.Downlink)
}

func isNearRate(a, b int64) bool { return float64(max(a, b)) <= typicalRatio*float64(min(a, b)) }
